//! Blocking access to live and archived calls, for commands, the console and the checker.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use kiln_archive::{Archive, AudioPart, CallSummary, Manifest, Recording};
use kiln_net::{BlockingConnection, ClusterAccess};
use kiln_protocol::CallId;
use kiln_protocol::frame::SentFrame;
use kiln_protocol::node::Service;
use prost::Message as _;

use crate::chunk::Chunk;
use crate::fragments::Assembler;
use crate::incarnation::Origin;
use crate::stored_log::StoredLog;
use crate::wire::{Body, Fetch, ListCalls, Message, decode_message, encode_control};
use crate::{FRAME_SIZE, LogLength, LoggedRecord, ProtocolError, REPLICA_COUNT, ReplicaId};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A read failed.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The call is not archived, and fewer than two recovered replicas of its group answered.
    #[error("log group {0} has no reachable quorum")]
    Unavailable(u16),
    /// The archive could not be read.
    #[error(transparent)]
    Archive(#[from] kiln_archive::Error),
    /// A replica sent an invalid reply.
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
}

/// The committed entries of a call. For a live call, they can be about 100 ms behind the
/// acknowledgements, or as far behind as its last writer left them until it is taken over.
#[derive(Clone, Debug)]
pub struct CallLog {
    /// The call.
    pub call_id: CallId,
    /// The number of frames and records.
    pub length: LogLength,
    /// The control records.
    pub records: Vec<LoggedRecord>,
    /// The last record closes the call.
    pub is_closed: bool,
    /// The call was read from its manifest.
    pub is_archived: bool,
    /// When the recording and the transcript were erased.
    pub erased_unix_ms: Option<u64>,
    /// Acknowledged entries that were lost, because the disks of two replicas were damaged.
    pub lost_entry_count: u32,
    /// The archived frames.
    pub parts: Vec<AudioPart>,
    /// The last frames, which need not be in `parts`.
    recent_frames: Bytes,
    recent_sent_frames: Vec<SentFrame>,
}

impl From<Manifest> for CallLog {
    fn from(manifest: Manifest) -> Self {
        Self {
            call_id: manifest.call_id,
            length: LogLength {
                frame_count: manifest.frame_count,
                record_count: manifest.records.len() as u32,
            },
            records: manifest.records,
            is_closed: true,
            is_archived: true,
            erased_unix_ms: manifest.erased_unix_ms,
            lost_entry_count: manifest.lost_entry_count,
            parts: manifest.parts,
            recent_frames: Bytes::new(),
            recent_sent_frames: Vec::new(),
        }
    }
}

impl CallLog {
    pub(crate) fn from_stored_log(call_id: CallId, log: &StoredLog, mut chunks: &[u8]) -> Self {
        let length = log.committed_length();
        let first_frame = log.frames.start();
        let mut recent_sent_frames = log.frames.copy_sent_frames(first_frame..length.frame_count);
        while let Some(chunk) = Chunk::parse(&mut chunks) {
            recent_sent_frames.extend_from_slice(chunk.decode_frames());
        }
        Self {
            call_id,
            length,
            records: log.records[..length.record_count as usize].to_vec(),
            is_closed: log.is_close_committed(),
            is_archived: false,
            erased_unix_ms: None,
            lost_entry_count: log.lost_entry_count,
            parts: log.parts.clone(),
            recent_sent_frames,
            recent_frames: log
                .frames
                .copy_range(first_frame..length.frame_count.max(first_frame)),
        }
    }

    /// Returns every frame, with gaps where packs are damaged or missing.
    pub fn read_recording(&self, archive: &Archive) -> Result<Recording, kiln_archive::Error> {
        let first_recent_frame = self.length.frame_count - crate::count_frames(&self.recent_frames);
        let mut recording = archive.read_recording(&self.parts, 0..first_recent_frame)?;
        recording.push_frames(&self.recent_frames);
        Ok(recording)
    }

    /// Returns the agent frames that were sent, possibly with repetitions.
    pub fn read_sent_frames(
        &self,
        archive: &Archive,
    ) -> Result<Vec<SentFrame>, kiln_archive::Error> {
        let mut frames = archive.read_sent_frames(&self.parts)?;
        frames.extend_from_slice(&self.recent_sent_frames);
        Ok(frames)
    }

    /// Returns the packed caller frames of the part of `range` that is in the log.
    pub fn read_frames(
        &self,
        archive: &Archive,
        range: Range<u32>,
    ) -> Result<Bytes, kiln_archive::Error> {
        let end = range.end.min(self.length.frame_count);
        let start = range.start.min(end);
        let first_recent_frame = self.length.frame_count - crate::count_frames(&self.recent_frames);
        let to_byte_offset =
            |frame: u32| frame.saturating_sub(first_recent_frame) as usize * FRAME_SIZE;
        let recent_frames = self
            .recent_frames
            .slice(to_byte_offset(start)..to_byte_offset(end));
        if start >= first_recent_frame.min(end) {
            return Ok(recent_frames);
        }
        let archived_frames =
            archive.read_frames(&self.parts, start..first_recent_frame.min(end))?;
        Ok(if recent_frames.is_empty() {
            archived_frames
        } else {
            [archived_frames, recent_frames].concat().into()
        })
    }
}

/// A call that the replicas hold.
#[derive(Clone, Debug)]
pub struct LiveCall {
    /// The call.
    pub call_id: CallId,
    /// The committed entries.
    pub length: LogLength,
    /// The call is closed and about to be archived.
    pub is_closed: bool,
    /// A digest of the committed records.
    pub summary: CallSummary,
}

/// The result of [`LogReader::list_live_calls`].
#[derive(Clone, Debug, Default)]
pub struct LiveCalls {
    /// The calls, ordered by id.
    pub calls: Vec<LiveCall>,
    /// The groups whose calls may be missing: they have no reachable quorum or are not configured.
    pub unavailable_groups: Vec<u16>,
}

impl LiveCalls {
    /// Whether the replicas may hold the call.
    pub fn may_hold(&self, call_id: CallId) -> bool {
        self.unavailable_groups.contains(&call_id.log_group())
            || self
                .calls
                .binary_search_by_key(&call_id, |call| call.call_id)
                .is_ok()
    }
}

/// Counts the replies of one group.
#[derive(Default)]
struct ReplyCounts {
    total_count: usize,
    complete_count: usize,
}

impl ReplyCounts {
    fn add_reply(&mut self, is_incomplete: bool) {
        self.total_count += 1;
        self.complete_count += usize::from(!is_incomplete);
    }

    /// Whether the replies hold every committed entry. At most one replica has lost any.
    fn has_quorum(&self) -> bool {
        self.complete_count > REPLICA_COUNT / 2 || self.total_count >= REPLICA_COUNT
    }
}

struct ReplicaClient {
    id: ReplicaId,
    address: String,
    idle_connections: Mutex<Vec<BlockingConnection>>,
}

impl ReplicaClient {
    fn send_request(
        &self,
        request: &Bytes,
        cluster: &ClusterAccess,
    ) -> Result<Bytes, kiln_net::Error> {
        loop {
            let pooled_connection = self.lock_connections().pop();
            let was_pooled = pooled_connection.is_some();
            let mut connection = match pooled_connection {
                Some(connection) => connection,
                None => BlockingConnection::open(&self.address, Service::Log, cluster)?,
            };
            connection.send_bytes(request.clone());
            match receive_reply(&mut connection) {
                Ok(reply) => {
                    self.lock_connections().push(connection);
                    return Ok(reply);
                }
                // The replica may have restarted while the connection was idle.
                Err(kiln_net::Error::Disconnected { .. }) if was_pooled => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn lock_connections(&self) -> MutexGuard<'_, Vec<BlockingConnection>> {
        self.idle_connections
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

fn receive_reply(connection: &mut BlockingConnection) -> Result<Bytes, kiln_net::Error> {
    let mut assembler = Assembler::default();
    loop {
        let message = connection.receive_bytes(REQUEST_TIMEOUT)?;
        if let Some(reply) = assembler
            .push_message(message)
            .map_err(std::io::Error::other)?
        {
            return Ok(reply);
        }
    }
}

/// Reads calls from the replicas and the archive. Threads can share it.
pub struct LogReader {
    replicas: Vec<ReplicaClient>,
    cluster: ClusterAccess,
    archive: Archive,
}

impl LogReader {
    /// Creates a reader for the log replicas among `cluster.seeds`. It connects when it needs to.
    pub fn new(cluster: &ClusterAccess, archive: Archive) -> Self {
        let replicas = cluster.seeds.iter().filter_map(|member| {
            Some(ReplicaClient {
                id: ReplicaId::from_member(member)?,
                address: member.address.clone(),
                idle_connections: Mutex::default(),
            })
        });
        Self {
            replicas: replicas.collect(),
            cluster: cluster.clone(),
            archive,
        }
    }

    /// The archive.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns the log groups that stopped with calls and are not among the cluster's seeds.
    pub fn list_unconfigured_groups(&self) -> Result<Vec<u16>, kiln_archive::Error> {
        let mut groups = self.archive.list_active_groups()?;
        groups.retain(|&group| {
            self.replicas
                .iter()
                .all(|replica| replica.id.group != group)
        });
        Ok(groups)
    }

    /// Like [`Self::list_live_calls`], but also asks the archive for groups that are not configured.
    pub fn list_all_live_calls(&self) -> Result<LiveCalls, ReadError> {
        let mut live = self.list_live_calls()?;
        live.unavailable_groups
            .extend(self.list_unconfigured_groups()?);
        Ok(live)
    }

    /// Lists the calls that are not yet archived.
    pub fn list_live_calls(&self) -> Result<LiveCalls, ReadError> {
        let mut calls: BTreeMap<CallId, LiveCall> = BTreeMap::new();
        let mut reply_counts: BTreeMap<u16, ReplyCounts> = self
            .replicas
            .iter()
            .map(|replica| (replica.id.group, ReplyCounts::default()))
            .collect();
        for (group, reply) in self.ask_replicas(None, Body::ListCalls(ListCalls::default())) {
            let Message::Control(Body::CallList(list)) = decode_message(reply)? else {
                return Err(ProtocolError::Unexpected.into());
            };
            reply_counts
                .entry(group)
                .or_default()
                .add_reply(list.is_incomplete());
            for entry in list.calls {
                let length = LogLength {
                    frame_count: entry.frame_count,
                    record_count: entry.record_count,
                };
                if calls
                    .get(&entry.call_id)
                    .is_none_or(|call| call.length < length)
                {
                    let summary =
                        CallSummary::decode(entry.summary).map_err(ProtocolError::from)?;
                    calls.insert(
                        entry.call_id,
                        LiveCall {
                            call_id: entry.call_id,
                            length,
                            is_closed: entry.is_closed,
                            summary,
                        },
                    );
                }
            }
        }
        reply_counts.retain(|_, counts| !counts.has_quorum());
        Ok(LiveCalls {
            calls: calls.into_values().collect(),
            unavailable_groups: reply_counts.into_keys().collect(),
        })
    }

    /// Reads a call's records. Returns `None` if the call does not exist.
    pub fn read_call(&self, call_id: CallId) -> Result<Option<CallLog>, ReadError> {
        if let Some(manifest) = self.archive.read_manifest(call_id)? {
            return Ok(Some(manifest.into()));
        }
        let group = call_id.log_group();
        let replies = self.ask_replicas(
            Some(group),
            Body::Fetch(Fetch {
                call_id,
                ..Default::default()
            }),
        );
        let mut reply_counts = ReplyCounts::default();
        let mut log: Option<StoredLog> = None;
        let mut chunks = Vec::new();
        for (_, reply) in replies {
            let Message::Control(Body::FetchReply(reply)) = decode_message(reply)? else {
                return Err(ProtocolError::Unexpected.into());
            };
            reply_counts.add_reply(reply.is_incomplete());
            chunks.extend_from_slice(reply.chunks());
            if let Some(state) = reply.state {
                let origin = Origin::parse(&state.origin)?;
                log.get_or_insert_with(|| StoredLog::new(origin))
                    .merge_state(&state, None);
            }
        }
        // The replicas with the end of the call may have archived and dropped it meanwhile.
        if let Some(manifest) = self.archive.read_manifest(call_id)? {
            return Ok(Some(manifest.into()));
        }
        let is_configured = self
            .replicas
            .iter()
            .any(|replica| replica.id.group == group);
        if !reply_counts.has_quorum()
            && (is_configured || self.list_unconfigured_groups()?.contains(&group))
        {
            return Err(ReadError::Unavailable(group));
        }
        Ok(log.map(|log| CallLog::from_stored_log(call_id, &log, &chunks)))
    }

    /// Returns the packed caller frames of the part of `range` that is in `call`.
    pub fn read_frames(&self, call: &CallLog, range: Range<u32>) -> Result<Bytes, ReadError> {
        Ok(call.read_frames(&self.archive, range)?)
    }

    /// Sends `request` to the replicas of `group`, or of all groups, concurrently. Returns the
    /// replies that arrive, each with its group.
    fn ask_replicas(&self, group: Option<u16>, request: Body) -> Vec<(u16, Bytes)> {
        let request = encode_control(request);
        let ask_replica =
            |replica: &ReplicaClient| match replica.send_request(&request, &self.cluster) {
                Ok(reply) => Some((replica.id.group, reply)),
                Err(error) => {
                    tracing::debug!(replica = %replica.id, %error, "log replica did not answer");
                    None
                }
            };
        std::thread::scope(|scope| {
            let replicas = self
                .replicas
                .iter()
                .filter(|replica| group.is_none_or(|group| group == replica.id.group));
            let threads: Vec<_> = replicas
                .map(|replica| scope.spawn(|| ask_replica(replica)))
                .collect();
            threads
                .into_iter()
                .filter_map(|thread| thread.join().expect("a request thread panicked"))
                .collect()
        })
    }
}
