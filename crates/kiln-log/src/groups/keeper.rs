//! Runs a host's [`Planner`] against the archive, and keeps its result on the host's disk.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use kiln_archive::{Archive, GroupTable};
use kiln_net::read_clock;
use kiln_protocol::Timestamp;
use prost::Message;

use super::{LogHost, MAX_REPLICAS_PER_HOST, Planner, has_formed};
use crate::RunError;
use crate::membership::write_file;

const STATE_FILE: &str = "log-groups";
const DIRECTORY_PREFIX: &str = "log-group-";
const STEP_INTERVAL: Duration = Duration::from_millis(500);
/// How often the table is checked for a restore or damage.
const REPAIR_INTERVAL: Duration = Duration::from_secs(30);
/// After this long without the archive, a starting host runs the replicas that it had.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);

/// The replicas that a host must run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assignment {
    /// Each is restarted after any exit, and stopped once it is no longer listed.
    pub replicas: Vec<AssignedReplica>,
    /// The host is leaving, and no group needs it.
    pub has_left: bool,
}

/// One replica of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssignedReplica {
    /// The log group.
    pub group: u16,
    /// Below [`MAX_REPLICAS_PER_HOST`], and fixed for the replica. It selects the ports.
    pub index: u16,
}

/// Returns the directory of a host's replica of `group`. It is deleted when the replica is done.
pub fn get_replica_directory(data_directory: &Path, group: u16) -> PathBuf {
    data_directory.join(format!("{DIRECTORY_PREFIX}{group}"))
}

/// What a host needs to restart its replicas in an archive outage, and to undo a restore of the table.
#[derive(Clone, PartialEq, Message)]
struct SavedState {
    #[prost(fixed64, optional, tag = 1)]
    archive_id: Option<u64>,
    #[prost(message, required, tag = 2)]
    table: GroupTable,
    /// The index of each of the host's groups.
    #[prost(btree_map = "uint32, uint32", tag = 3)]
    indexes: BTreeMap<u32, u32>,
}

impl SavedState {
    /// A corrupt file counts as missing.
    fn load(directory: &Path) -> io::Result<Self> {
        let bytes = match fs::read(directory.join(STATE_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let content = (bytes.split_last_chunk())
            .filter(|(content, checksum)| **checksum == compute_checksum(content));
        Ok(content
            .and_then(|(content, _)| Self::decode(content).ok())
            .unwrap_or_default())
    }

    fn save(&self, directory: &Path) -> io::Result<()> {
        let mut bytes = self.encode_to_vec();
        bytes.extend(compute_checksum(&bytes));
        write_file(directory, STATE_FILE, bytes)
    }

    fn assign_indexes(&mut self, groups: &[u16]) {
        (self.indexes).retain(|&group, _| groups.contains(&(group as u16)));
        let count = u32::from(MAX_REPLICAS_PER_HOST);
        for group in groups.iter().map(|&group| u32::from(group)) {
            // Rotation leaves the port of a replica that has just retired to its exiting process.
            let mut indexes = (group..group + count).map(|index| index % count);
            if let Some(index) =
                indexes.find(|index| !self.indexes.values().any(|used| used == index))
            {
                self.indexes.entry(group).or_insert(index);
            }
        }
    }

    fn list_replicas(&self) -> Vec<AssignedReplica> {
        let replicas = self.indexes.iter().map(|(&group, &index)| AssignedReplica {
            group: group as u16,
            index: index as u16,
        });
        replicas.collect()
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes()
}

#[derive(Default)]
struct Exchange {
    hosts: Vec<LogHost>,
    deadline: Option<Instant>,
    /// `None` until the archive has answered.
    assignment: Option<Assignment>,
}

fn lock_exchange(exchange: &Mutex<Exchange>) -> MutexGuard<'_, Exchange> {
    exchange.lock().expect("no holder panics")
}

/// Keeps a host in the log groups that it should be in. Its thread ends when it is dropped.
pub struct GroupKeeper {
    exchange: Arc<Mutex<Exchange>>,
    saved_replicas: Vec<AssignedReplica>,
    started_at: Instant,
}

impl GroupKeeper {
    /// Starts the keeper of the host `host_id`, whose replicas are in `data_directory`.
    pub fn spawn(
        archive: &kiln_archive::Settings,
        data_directory: &Path,
        host_id: u64,
        zone: u32,
    ) -> Result<Self, RunError> {
        let state = SavedState::load(data_directory)?;
        let keeper = Self {
            exchange: Arc::default(),
            saved_replicas: state.list_replicas(),
            started_at: Instant::now(),
        };
        let worker = Worker {
            archive: Archive::open(archive)?,
            directory: data_directory.to_owned(),
            planner: Planner::new(host_id, zone),
            saved_state: state.clone(),
            state,
            repair_deadline: Timestamp::ZERO,
        };
        let exchange = Arc::downgrade(&keeper.exchange);
        (thread::Builder::new().name("log-groups".to_owned()))
            .spawn(move || worker.run(&exchange))?;
        Ok(keeper)
    }

    /// Records the live `hosts`, and for a leaving host its `deadline`. Returns the latest assignment
    /// without blocking.
    pub fn update(&self, hosts: Vec<LogHost>, deadline: Option<Instant>) -> Assignment {
        let mut exchange = lock_exchange(&self.exchange);
        (exchange.hosts, exchange.deadline) = (hosts, deadline);
        let mut assignment = match &exchange.assignment {
            Some(assignment) => assignment.clone(),
            None if self.started_at.elapsed() < ARCHIVE_TIMEOUT => return Assignment::default(),
            None => Assignment {
                replicas: self.saved_replicas.clone(),
                has_left: false,
            },
        };
        // A slot that is given to this host from now on has never voted, so another host takes it.
        assignment.has_left = deadline.is_some() && assignment.replicas.is_empty();
        assignment
    }
}

struct Worker {
    archive: Archive,
    directory: PathBuf,
    planner: Planner,
    state: SavedState,
    saved_state: SavedState,
    repair_deadline: Timestamp,
}

impl Worker {
    fn run(mut self, exchange: &Weak<Mutex<Exchange>>) {
        let mut has_failed = false;
        while let Some(exchange) = exchange.upgrade() {
            let (inputs, now) = (lock_exchange(&exchange), read_clock());
            let deadline =
                (inputs.deadline).map(|time| now + time.saturating_duration_since(Instant::now()));
            self.planner.set_hosts(&inputs.hosts, deadline, now);
            drop(inputs);
            let result = self.update_table(now);
            let result = result.and_then(|()| {
                // A full disk must not keep the host from its groups.
                let disk_result = self.update_disk();
                let replicas = self.state.list_replicas();
                lock_exchange(&exchange).assignment = Some(Assignment {
                    replicas,
                    has_left: false,
                });
                Ok(disk_result?)
            });
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot update the log groups");
            }
            has_failed = result.is_err();
            drop(exchange);
            thread::sleep(STEP_INTERVAL);
        }
    }

    fn update_table(&mut self, now: Timestamp) -> Result<(), RunError> {
        let (archive, state) = (&self.archive, &mut self.state);
        if now >= self.repair_deadline {
            match state.archive_id {
                Some(id) => archive.verify_id(id)?,
                None => state.archive_id = Some(archive.initialize()?),
            }
            archive.repair_group_table(&mut state.table)?;
            self.repair_deadline = now + REPAIR_INTERVAL;
            if state.table.last_number == u32::from(u16::MAX) {
                tracing::error!("all log group numbers are used, so no host can join or leave");
            }
        }
        archive.update_group_table(&mut state.table, |table| self.planner.plan_changes(table))?;
        state.assign_indexes(&self.planner.list_own_groups(&state.table));
        Ok(())
    }

    /// Saves the state, and deletes the journals of the replicas that are done.
    fn update_disk(&mut self) -> io::Result<()> {
        let own_groups = self.planner.list_own_groups(&self.state.table);
        if self.saved_state != self.state {
            self.state.save(&self.directory)?;
            if self.saved_state.indexes != self.state.indexes {
                tracing::info!(?own_groups, "the host's log groups have changed");
            }
            self.saved_state.clone_from(&self.state);
        }
        for entry in fs::read_dir(&self.directory)? {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            let group = name
                .to_str()
                .and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse().ok());
            if group.is_some_and(|group| {
                has_formed(&self.state.table, group) && !own_groups.contains(&group)
            }) {
                // The exiting replica may create a file meanwhile.
                fs::remove_dir_all(&path).or_else(|_| fs::remove_dir_all(&path))?;
            }
        }
        Ok(())
    }
}
