//! Keeps operators' irrevocable decisions in force when the archive is restored from a backup.
//!
//! Each revocation, erasure and resolution is a write-once document. The console, the log replicas and
//! the commands copy those to their own disks, and put back the ones that the archive has lost. They
//! also remember the ends of the change streams, which show that a restore has lost calls.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::OnceLock;

use kiln_archive::{Archive, Marker, RestoreLoss};
use kiln_protocol::sequence::Append;
use kiln_protocol::{CallId, Message};

use crate::Error;
use crate::later_calls::MAX_START_LEAD_MS;
use crate::private_files::{create_private_directory, list_file_names, write_file};

const COLLECTION: &str = "safeguards";
const CURSOR_FILE: &str = "streams.json";
/// Exists once a log replica of this host has seen the archive.
const REPLICA_FILE: &str = "replica.seen";
const REVOCATION: &str = "revocation-";
const ERASURE: &str = "erasure-";
const RESOLUTION: &str = "resolution-";
const ROLLBACK: &str = "rollback-";
/// Precedes the group, the erased call's start and the erasure's time.
const UNCHECKED_ERASURE: &str = "unchecked-";
/// Precedes a call whose actions were unreadable during an erasure of other calls.
const UNCHECKED_CALL: &str = "unchecked-call-";
/// Precedes the time before which any call may have been followed by one that was erased or given up unread.
const UNCHECKED_BEFORE: &str = "unchecked-before-";
/// The collection and the name of a document that is rewritten after each restore.
const RESTORE_STAMP: &str = "restore";
/// Precedes a log group, its slot and the time at which that was removed without calls.
const REMOVAL: &str = "removal-";
/// The content is a [`RestoreLoss`].
const LOSS: &str = "loss-";

/// The index and the nonce of each change stream's last list.
type Cursors = BTreeMap<String, (u64, u64)>;

/// One host's copy of the decisions. Processes can share its directory.
pub struct RestoreGuard {
    pub(crate) archive: Archive,
    directory: PathBuf,
    archive_id: OnceLock<u64>,
}

/// The names of the documents that the archive and this host both hold.
#[derive(Default)]
pub struct Safeguards {
    names: BTreeSet<String>,
    /// When the archive was last found to have lost calls, or 0.
    pub(crate) rollback_unix_ms: u64,
}

impl Safeguards {
    /// Returns when a call that may follow `call_id` was last erased while its group was unreachable.
    pub(crate) fn find_unchecked_erasure_unix_ms(&self, call_id: CallId) -> Option<u64> {
        let prefix = format!("{UNCHECKED_ERASURE}{}-", call_id.log_group());
        let names =
            (self.names.range(prefix.clone()..)).map_while(|name| name.strip_prefix(&prefix));
        let times = names.filter_map(|name| {
            let (start_ms, erased_ms) = name.split_once('-')?;
            (call_id.unix_ms() <= start_ms.parse::<u64>().ok()? + MAX_START_LEAD_MS)
                .then_some(erased_ms.parse().ok()?)
        });
        times.max()
    }

    /// Returns whether damage kept an erasure from checking that it did not concern the actions of `call_id`.
    pub(crate) fn has_erasure_during_damage(&self, call_id: CallId) -> bool {
        let names = self.names.range(UNCHECKED_BEFORE.to_owned()..);
        self.names.contains(&format!("{UNCHECKED_CALL}{call_id}"))
            || (names.map_while(|name| name.strip_prefix(UNCHECKED_BEFORE))).any(|text| {
                text.parse()
                    .is_ok_and(|unix_ms: u64| call_id.unix_ms() <= unix_ms)
            })
    }

    pub(crate) fn list_erased_calls(&self) -> Vec<CallId> {
        parse_names(&self.names, ERASURE).collect()
    }
}

impl RestoreGuard {
    /// Keeps the copies in a subdirectory of `data_directory`.
    pub fn new(archive: Archive, data_directory: &Path) -> Self {
        let directory = data_directory.join(COLLECTION);
        Self {
            archive,
            directory,
            archive_id: OnceLock::new(),
        }
    }

    /// Returns whether the erasure of any call was requested.
    pub fn has_erasures(&self) -> Result<bool, Error> {
        let names = list_file_names(&self.get_directory()?)?;
        Ok(names.iter().any(|name| name.starts_with(ERASURE))
            || !self.archive.list_marked_calls(Marker::Erasing)?.is_empty())
    }

    /// Returns whether this host knows of the call's erasure, which a restore may have undone.
    pub(crate) fn is_erased(&self, call_id: CallId) -> bool {
        (self.get_directory())
            .is_ok_and(|directory| directory.join(format!("{ERASURE}{call_id}")).exists())
    }

    /// Records that a slot has left the cluster, unless it may still hold calls.
    pub fn record_slot_removal(&self, group: u16, slot: u8) -> Result<(), Error> {
        if self.archive.is_slot_active(group, slot)? {
            return Ok(());
        }
        let name = format!("{REMOVAL}{group}-{slot}-{}", kiln_net::read_unix_ms());
        self.record_decision(&name, Vec::new())
    }

    pub(crate) fn record_revocation(&self, token_hash: &str) -> Result<(), Error> {
        self.record_decision(&format!("{REVOCATION}{token_hash}"), Vec::new())
    }

    pub(crate) fn record_erasure(&self, call_id: CallId) -> Result<(), Error> {
        self.record_decision(&format!("{ERASURE}{call_id}"), Vec::new())
    }

    /// Records that calls up to `call_id` are erased, and may forbid the unknown actions of `groups`.
    pub(crate) fn record_unchecked_erasure(
        &self,
        groups: &[u16],
        call_id: CallId,
    ) -> Result<(), Error> {
        let (start_ms, erased_ms) = (call_id.unix_ms(), kiln_net::read_unix_ms());
        groups.iter().try_for_each(|group| {
            self.record_decision(
                &format!("{UNCHECKED_ERASURE}{group}-{start_ms}-{erased_ms}"),
                Vec::new(),
            )
        })
    }

    /// Records that calls are erased which may forbid the unreadable actions of `call_id`.
    pub(crate) fn record_unchecked_call(&self, call_id: CallId) -> Result<(), Error> {
        self.record_decision(&format!("{UNCHECKED_CALL}{call_id}"), Vec::new())
    }

    /// Records the erasure of the unreadable call `call_id`, which may forbid any earlier action.
    pub(crate) fn record_unreadable_erasure(&self, call_id: CallId) -> Result<(), Error> {
        let unix_ms = kiln_net::read_unix_ms().min(call_id.unix_ms() + MAX_START_LEAD_MS);
        self.record_unchecked_loss(unix_ms)
    }

    /// Records the loss of unread calls, which may forbid the actions of calls that began by `unix_ms`.
    pub fn record_unchecked_loss(&self, unix_ms: u64) -> Result<(), Error> {
        self.record_decision(&format!("{UNCHECKED_BEFORE}{unix_ms}"), Vec::new())
    }

    /// Records an entry that the sequence of the action `action_id` has stored at `index`.
    pub(crate) fn record_resolution(
        &self,
        action_id: &str,
        index: usize,
        append: &Append,
    ) -> Result<(), Error> {
        // The entry was admitted once, so no refusal can forbid it when it is put back.
        let append = Append {
            known_length: u32::MAX,
            ..append.clone()
        };
        let kind = append.entry.kind;
        let name = format!("{RESOLUTION}{action_id}-{index:010}-{kind}");
        self.record_decision(&name, append.encode_to_vec())
    }

    /// Copies new decisions to this host, and applies again those that the archive has lost.
    pub fn synchronize_decisions(&self) -> Result<Safeguards, Error> {
        let directory = self.create_directory()?;
        self.detect_rollback(&directory)?;
        let mut names = list_file_names(&directory)?;
        let archived_names = BTreeSet::from_iter(self.archive.list_documents(COLLECTION)?);
        for name in names.difference(&archived_names) {
            let content = fs::read(directory.join(name))?;
            let result = self.reapply_decision(name, &content);
            // `verify` names the damage, which must not keep other decisions from applying.
            if Error::collect_damage(result, &mut Vec::new())?.is_some() {
                self.archive
                    .put_document(COLLECTION, name, content.into())?;
            }
        }
        for name in archived_names.difference(&names) {
            let result = self.archive.read_document(COLLECTION, name);
            if let Some(Some(content)) =
                Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?
            {
                write_file(&directory, name, &content)?;
            }
        }
        names.extend(archived_names);
        // A backup that is copied over the archive adds objects, and removes none.
        for hash in self.archive.list_documents(crate::operators::COLLECTION)? {
            if names.contains(&format!("{REVOCATION}{hash}")) {
                (self.archive).delete_document(crate::operators::COLLECTION, &hash)?;
            }
        }
        Ok(Safeguards {
            rollback_unix_ms: parse_names(&names, ROLLBACK).max().unwrap_or(0),
            names,
        })
    }

    /// Allows for a restore that no host can detect, because all were lost with the archive. For a log
    /// replica, before [`Self::synchronize_decisions`]. It acts once on each host.
    pub fn inspect_unknown_archive(&self) -> Result<(), Error> {
        let directory = self.create_directory()?;
        if !directory.join(REPLICA_FILE).exists() {
            if let Some(loss) = self.archive.find_restore_loss(false)? {
                write_loss(&directory, &loss)?;
                if !loss.call_ids.is_empty() {
                    write_rollback(&directory)?;
                }
            }
            crate::retention_stamp::create_stamp(&self.archive)?;
            write_file(&directory, REPLICA_FILE, &[])?;
        }
        Ok(())
    }

    /// Like [`read_lost_calls`], but includes a restore that is not recorded yet. It writes nothing.
    pub(crate) fn list_lost_calls(&self) -> Result<BTreeSet<CallId>, Error> {
        let mut call_ids = read_lost_calls(&self.archive)?;
        let known = read_cursors(&self.get_directory()?)?;
        if self.select_valid_cursors(&known)? != known {
            let loss = self.archive.find_restore_loss(true)?;
            call_ids.extend(loss.into_iter().flat_map(|loss| loss.call_ids));
        }
        Ok(call_ids)
    }

    /// Puts back the action's entries in case its sequence has lost the last one.
    pub(crate) fn reapply_resolutions(
        &self,
        safeguards: &Safeguards,
        action_id: &str,
    ) -> Result<(), Error> {
        let prefix = format!("{RESOLUTION}{action_id}-");
        let names = safeguards.names.range(prefix.clone()..);
        for name in names.take_while(|name| name.starts_with(&prefix)) {
            let content = self.archive.read_document(COLLECTION, name)?;
            content.map_or(Ok(()), |content| self.reapply_decision(name, &content))?;
        }
        Ok(())
    }

    fn reapply_decision(&self, name: &str, content: &[u8]) -> Result<(), Error> {
        if name.starts_with(RESOLUTION) {
            let append = Append::decode(content)
                .map_err(|error| Error::Decode(format!("{COLLECTION}/{name}: {error}")))?;
            self.archive.append_to_sequence(&append)?;
        } else if let Some((group, slot)) = parse_removed_slot(name) {
            self.archive.deactivate_slot(group, slot)?;
        } else if name.starts_with(ROLLBACK) {
            // A backup may have a manifest without its marker and its change list.
            (self.archive).replace_document(
                RESTORE_STAMP,
                RESTORE_STAMP,
                name.to_owned().into(),
            )?;
            self.archive.invalidate_parked_markers()?;
        }
        Ok(())
    }

    fn record_decision(&self, name: &str, content: Vec<u8>) -> Result<(), Error> {
        write_file(&self.create_directory()?, name, &content)?;
        self.archive
            .put_document(COLLECTION, name, content.into())?;
        Ok(())
    }

    fn select_valid_cursors(&self, known: &Cursors) -> Result<Cursors, Error> {
        let mut cursors = known.clone();
        for (stream, &(index, nonce)) in known {
            match self.archive.read_change_list(stream, index) {
                Ok(list) if list.nonce == nonce => {}
                Err(kiln_archive::Error::Corrupt { .. }) => {}
                Ok(_) | Err(kiln_archive::Error::NotFound(_)) => _ = cursors.remove(stream),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(cursors)
    }

    fn detect_rollback(&self, directory: &Path) -> Result<(), Error> {
        let known = read_cursors(directory)?;
        let mut cursors = self.select_valid_cursors(&known)?;
        // A record that this host has yet to copy dates the restore better than its own would.
        let is_other_record =
            |name: &String| name.starts_with(ROLLBACK) && !directory.join(name).exists();
        if cursors != known
            && !(self.archive.list_documents(COLLECTION)?.iter()).any(is_other_record)
        {
            if let Some(loss) = self.archive.find_restore_loss(true)? {
                write_loss(directory, &loss)?;
            }
            write_rollback(directory)?;
        }
        for stream in self.archive.list_call_streams()? {
            let known_length = cursors.get(&stream).map_or(0, |(index, _)| index + 1);
            let length = self.archive.probe_stream_length(&stream, known_length)?;
            if length > known_length {
                let result = self.archive.read_change_list(&stream, length - 1);
                let list = Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?;
                cursors.extend(list.map(|list| (stream, (length - 1, list.nonce))));
            }
        }
        if cursors != known {
            let json = serde_json::to_vec(&cursors).map_err(io::Error::from)?;
            write_file(directory, CURSOR_FILE, &json)?;
        }
        Ok(())
    }

    /// Each archive has its own subdirectory.
    pub(crate) fn get_directory(&self) -> Result<PathBuf, Error> {
        let id = self
            .archive_id
            .get()
            .copied()
            .map_or_else(|| self.archive.read_id(), Ok)?;
        self.archive_id.get_or_init(|| id);
        Ok(self.directory.join(format!("{id:016x}")))
    }

    fn create_directory(&self) -> Result<PathBuf, Error> {
        let directory = self.get_directory()?;
        create_private_directory(&directory)?;
        Ok(directory)
    }
}

fn parse_names<T: FromStr>(names: &BTreeSet<String>, prefix: &str) -> impl Iterator<Item = T> {
    (names.iter()).filter_map(move |name| name.strip_prefix(prefix)?.parse().ok())
}

fn parse_removed_slot(name: &str) -> Option<(u16, u8)> {
    let mut fields = name.strip_prefix(REMOVAL)?.split('-');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

fn read_cursors(directory: &Path) -> io::Result<Cursors> {
    match fs::read(directory.join(CURSOR_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Cursors::new()),
        json => Ok(serde_json::from_slice(&json?)?),
    }
}

fn write_rollback(directory: &Path) -> io::Result<()> {
    tracing::warn!("the archive has lost its latest calls, as after a restore");
    let name = format!("{ROLLBACK}{}", kiln_net::read_unix_ms());
    write_file(directory, &name, &[])
}

fn write_loss(directory: &Path, loss: &RestoreLoss) -> io::Result<()> {
    let name = format!("{LOSS}{}-{}", loss.pack_unix_ms.end(), loss.call_ids.len());
    write_file(directory, &name, &serde_json::to_vec(loss)?)
}

/// Returns what each recorded restore has lost.
pub(crate) fn read_losses(
    archive: &Archive,
    damaged_objects: &mut Vec<String>,
) -> Result<Vec<RestoreLoss>, Error> {
    let mut losses = Vec::new();
    for name in archive.list_documents(COLLECTION)? {
        if name.starts_with(LOSS) {
            let result = crate::read_json(archive, COLLECTION, &name);
            losses.extend(Error::collect_damage(result, damaged_objects)?.flatten());
        }
    }
    Ok(losses)
}

/// Returns the calls whose manifests are missing because of a restore, and not of damage.
pub(crate) fn read_lost_calls(archive: &Archive) -> Result<BTreeSet<CallId>, Error> {
    let losses = read_losses(archive, &mut Vec::new())?;
    Ok(losses.into_iter().flat_map(|loss| loss.call_ids).collect())
}

/// Returns a value that changes when the archive is restored.
pub(crate) fn read_restore_stamp(archive: &Archive) -> Result<i64, Error> {
    let result = archive.read_document(RESTORE_STAMP, RESTORE_STAMP);
    let name = Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?.flatten();
    let rollback_ms = name.and_then(|name| {
        str::from_utf8(&name)
            .ok()?
            .strip_prefix(ROLLBACK)?
            .parse::<u64>()
            .ok()
    });
    // A backup omits the markers' confirmation, which shows a restore before any host has recorded it.
    let confirmed_ms = archive.get_marker_confirmation_unix_ms()?;
    Ok((rollback_ms.unwrap_or(0) + confirmed_ms.unwrap_or(0)) as i64)
}
