//! Ties a replica's disk to one archive, and its slot to one machine.
//!
//! Manifests are tombstones, so an empty archive in place of the real one would revive closed
//! calls. A replica stores the archive's id beside its journal. With an empty disk it takes the id
//! from a peer, and only a group that has never had an archive initializes one.
//!
//! Two processes in one slot are safe, but keep invalidating each other's votes. So a new machine
//! claims the slot's next generation in the archive, and one whose disk has an earlier generation
//! is retired.

mod missing_groups;
mod pooled;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use kiln_archive::{Archive, Error, SlotOwner};
use kiln_protocol::Timestamp;
use kiln_protocol::node::Member;

pub(crate) use self::missing_groups::{GroupListing, MissingGroups};
pub(crate) use self::pooled::PoolMembership;
use crate::{Replica, ReplicaId, RunError};

const ARCHIVE_ID_FILE: &str = "archive-id";
const GENERATION_FILE: &str = "generation";
const RETIRED_FILE: &str = "retired";
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// How often the archive's entries for the slot are read and written again.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The longest delay of a start or an exit by an unavailable archive.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);

/// What a replica's disk and machine say about it.
#[derive(Clone)]
pub(crate) struct Identity {
    pub id: ReplicaId,
    directory: PathBuf,
    machine: String,
    archive_id: Option<u64>,
    /// `None` for an empty disk.
    generation: Option<u32>,
}

impl Identity {
    pub fn load(directory: &Path, member: &Member) -> Result<Self, RunError> {
        let archive_id = read_number(&directory.join(ARCHIVE_ID_FILE))?;
        let generation_path = directory.join(GENERATION_FILE);
        let generation = match read_number(&generation_path)? {
            // Version 0.1 stored no generation.
            None if archive_id.is_some() && !generation_path.exists() => Some(0),
            number => number.map(|number| number as u32),
        };
        let host_name = rustix::system::uname()
            .nodename()
            .to_string_lossy()
            .into_owned();
        Ok(Self {
            id: ReplicaId::from_member(member).ok_or(RunError::InvalidMember)?,
            directory: directory.to_owned(),
            machine: format!("{} on {host_name}", member.address),
            archive_id,
            generation,
        })
    }

    /// Fails if this machine has been replaced, as far as its disk and a reachable archive show.
    pub fn check_not_retired(&self, archive: Archive) -> Result<(), RunError> {
        if let Ok(successor) = fs::read_to_string(self.directory.join(RETIRED_FILE)) {
            return Err(self.build_retired_error(successor));
        }
        let Some(archive_id) = self.archive_id else {
            // `claim_slot` must not take a successor that has just stopped for a running one. It also
            // reports a failure of the archive.
            let ReplicaId { group, slot } = self.id;
            let (probe, (sender, receiver)) = (archive.clone(), channel());
            thread::spawn(move || sender.send(probe.read_slot_owner(group, slot)));
            if let Ok(Ok(_)) = receiver.recv_timeout(ARCHIVE_TIMEOUT) {
                let _ = archive.wait_for_successor_renewal(group, slot, &self.machine);
            }
            return Ok(());
        };
        let (id, (sender, receiver)) = (self.id, channel());
        thread::spawn(move || {
            sender.send(
                archive
                    .verify_id(archive_id)
                    .and_then(|()| archive.read_slot_owner(id.group, id.slot)),
            )
        });
        match receiver.recv_timeout(ARCHIVE_TIMEOUT) {
            Ok(Ok(owner)) => self.check_owner(&owner),
            _ => Ok(()),
        }
    }

    /// An old disk on the owner's own machine is only an old disk.
    fn check_owner(&self, owner: &SlotOwner) -> Result<(), RunError> {
        if owner.machine != self.machine
            && self.generation.is_some_and(|own| own < owner.generation)
        {
            return self.retire_machine(owner);
        }
        Ok(())
    }

    fn retire_machine(&self, successor: &SlotOwner) -> Result<(), RunError> {
        write_file(&self.directory, RETIRED_FILE, &successor.machine)?;
        Err(self.build_retired_error(successor.machine.clone()))
    }

    fn build_retired_error(&self, successor: String) -> RunError {
        RunError::Retired {
            replica: self.id,
            successor,
            directory: self.directory.clone(),
        }
    }

    /// Verifies or initializes the archive, and makes this machine the slot's owner.
    fn join_archive(
        &mut self,
        archive: &Archive,
        expected_id: Option<u64>,
    ) -> Result<SlotOwner, RunError> {
        let archive_id = match expected_id.or(self.archive_id) {
            Some(id) => archive.verify_id(id).map(|()| id)?,
            None => archive.initialize()?,
        };
        let owner = self.claim_slot(archive)?;
        if self.archive_id.replace(archive_id).is_none() {
            write_file(&self.directory, ARCHIVE_ID_FILE, format_number(archive_id))?;
        }
        Ok(owner)
    }

    /// Retries until the archive is available, since a group that stays active counts as missing.
    fn deactivate_slot(&self, archive: &Archive) {
        let Some(archive_id) = self.archive_id else {
            return;
        };
        let mut has_failed = false;
        while let Err(error) = (archive.verify_id(archive_id))
            .and_then(|()| archive.deactivate_slot(self.id.group, self.id.slot))
        {
            if !std::mem::replace(&mut has_failed, true) {
                tracing::warn!(%error, "the removed replica waits for the archive");
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    fn claim_slot(&mut self, archive: &Archive) -> Result<SlotOwner, RunError> {
        let ReplicaId { group, slot } = self.id;
        loop {
            let mut owner = archive.read_slot_owner(group, slot)?;
            self.check_owner(&owner)?;
            // A retired machine whose disk was emptied must not displace its successor.
            if self.generation.is_none()
                && archive.has_running_successor(group, slot, &self.machine, &owner)?
            {
                self.retire_machine(&owner)?;
            }
            let own_generation = self.generation.unwrap_or(0);
            if owner.machine == self.machine && owner.generation >= own_generation {
                if self.generation.replace(owner.generation) != Some(owner.generation) {
                    write_file(
                        &self.directory,
                        GENERATION_FILE,
                        format_number(owner.generation.into()),
                    )?;
                }
                archive.activate_slot(group, slot)?;
                return Ok(owner);
            }
            owner.generation = owner.generation.max(own_generation) + 1;
            owner.machine.clone_from(&self.machine);
            archive.put_slot_owner(group, slot, &owner)?;
        }
    }
}

type Registration = (Identity, SlotOwner, GroupListing);

enum Command {
    /// Holds the id that the archive must have, unless the group is new.
    Join(Option<u64>),
    Leave {
        is_final: bool,
    },
}

/// Keeps the archive's entries for a replica that the cluster file declares, on a thread of its own.
pub(crate) struct Membership {
    identity: Identity,
    commands: Sender<Command>,
    results: Receiver<Result<Registration, RunError>>,
    state: State,
}

#[derive(PartialEq, Eq)]
enum State {
    AwaitingPeers,
    Joining,
    Joined,
}

impl Membership {
    pub fn spawn(identity: Identity, archive: Archive) -> io::Result<Self> {
        let ((commands, command_receiver), (result_sender, results)) = (channel(), channel());
        let mut own = identity.clone();
        thread::Builder::new()
            .name("membership".to_owned())
            .spawn(move || {
                let Ok(Command::Join(expected_id)) = command_receiver.recv() else {
                    return;
                };
                let (mut has_joined, mut has_failed, mut table) =
                    (false, false, Default::default());
                loop {
                    let result = match has_joined {
                        true => own.claim_slot(&archive),
                        false => own.join_archive(&archive, expected_id),
                    };
                    match result {
                        // After a start with the right settings, a wrong archive is an outage.
                        Err(RunError::Archive(error))
                            if has_joined
                                || !matches!(
                                    error,
                                    Error::WrongArchive { .. } | Error::InvalidSetting { .. }
                                ) =>
                        {
                            if !std::mem::replace(&mut has_failed, true) {
                                tracing::warn!(%error, "cannot verify the archive");
                            }
                        }
                        result => {
                            (has_joined, has_failed) = (has_joined || result.is_ok(), false);
                            let listing = GroupListing::read(&archive, &mut table);
                            let _ = result_sender
                                .send(result.map(|owner| (own.clone(), owner, listing)));
                        }
                    }
                    match command_receiver.recv_timeout(if has_joined {
                        RENEWAL_INTERVAL
                    } else {
                        RETRY_INTERVAL
                    }) {
                        Err(RecvTimeoutError::Timeout) => {}
                        Ok(Command::Leave { is_final: true }) => {
                            return own.deactivate_slot(&archive);
                        }
                        Ok(_) if has_joined => {
                            return drop(archive.deactivate_slot(own.id.group, own.id.slot));
                        }
                        _ => return,
                    }
                }
            })?;
        Ok(Self {
            identity,
            commands,
            results,
            state: State::AwaitingPeers,
        })
    }

    /// Whether the archive is known to be the group's.
    pub fn has_joined(&self) -> bool {
        self.state == State::Joined
    }

    /// Exchanges what the archive and the peers know. Fails if the replica must exit.
    pub fn update(
        &mut self,
        replica: &mut Replica,
        missing_groups: &mut MissingGroups,
        now: Timestamp,
    ) -> Result<(), RunError> {
        for result in self.results.try_iter() {
            let (identity, owner, listing) = result?;
            replica.set_roster(listing.roster.clone());
            missing_groups.listing = listing;
            (self.identity, self.state) = (identity, State::Joined);
            replica
                .peers_mut()
                .merge_slot_owner(self.identity.id.slot.into(), &owner);
        }
        let (archive_id, peers) = (self.identity.archive_id, replica.peers_mut());
        peers.archive_id = archive_id;
        let peer_ids = peers.list_archive_ids(now);
        let expected_id = archive_id.or(peer_ids.iter().find_map(|id| *id));
        // At most one replica loses its disk, so two without an id are a new group.
        if self.state == State::AwaitingPeers && (expected_id.is_some() || !peer_ids.is_empty()) {
            self.state = State::Joining;
            let _ = self.commands.send(Command::Join(expected_id));
        }
        match (archive_id, &peer_ids[..]) {
            (Some(id), &[Some(first), Some(second)]) if id != first && id != second => {
                Err(RunError::ArchiveMismatch {
                    archive_id: id,
                    id_file: self.identity.directory.join(ARCHIVE_ID_FILE),
                })
            }
            _ => self
                .identity
                .check_owner(&peers.slot_owners[usize::from(self.identity.id.slot)]),
        }
    }

    /// Records that the replica stops without calls. With `is_final`, no later process can do that, so
    /// this waits for the archive.
    pub fn leave(self, is_final: bool) {
        let _ = self.commands.send(Command::Leave { is_final });
        let timeout = if is_final {
            Duration::MAX
        } else {
            ARCHIVE_TIMEOUT
        };
        while self.results.recv_timeout(timeout).is_ok() {}
    }
}

/// A corrupt file counts as missing.
fn read_number(path: &Path) -> io::Result<Option<u64>> {
    let content = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => String::from_utf8_lossy(&result?).into_owned(),
    };
    let number = content.split(' ').next().and_then(|text| text.parse().ok());
    Ok(number.filter(|&number| content == format_number(number)))
}

/// The number and its checksum.
fn format_number(number: u64) -> String {
    format!(
        "{number} {:x}\n",
        xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
    )
}

/// Replaces the file atomically.
pub(crate) fn write_file(
    directory: &Path,
    name: &str,
    content: impl AsRef<[u8]>,
) -> io::Result<()> {
    let temporary_path = directory.join(format!("{name}.new"));
    let mut options = File::options();
    let mut file = options
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(content.as_ref())?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(name))?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_that_is_removed_in_an_archive_outage_deactivates_its_slot_afterwards() {
        let root = tempfile::tempdir().unwrap();
        let [directory, unmounted] = ["archive", "unmounted"].map(|name| root.path().join(name));
        let settings = kiln_archive::Settings {
            directory: directory.clone(),
            ..Default::default()
        };
        let archive = Archive::create(&settings).unwrap();
        archive.activate_slot(1, 1).unwrap();
        let identity = Identity {
            id: ReplicaId { group: 1, slot: 0 },
            directory: root.path().to_owned(),
            machine: "machine".to_owned(),
            archive_id: None,
            generation: None,
        };
        let membership = Membership::spawn(identity, archive.clone()).unwrap();
        membership.commands.send(Command::Join(None)).unwrap();
        assert_eq!(membership.results.recv().unwrap().unwrap().2.groups, [1]);

        fs::rename(&directory, &unmounted).unwrap();
        let (sender, departures) = channel();
        thread::spawn(move || {
            membership.leave(true);
            sender.send(())
        });
        assert!(
            departures.recv_timeout(RETRY_INTERVAL).is_err(),
            "the replica has left"
        );
        fs::rename(&unmounted, &directory).unwrap();
        departures.recv().unwrap();
        assert_eq!(archive.list_active_groups().unwrap(), [0_u16; 0]);
    }
}
