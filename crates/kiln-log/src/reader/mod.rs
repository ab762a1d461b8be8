//! Blocking access to live and archived calls, for commands, the console and the checker.

mod client;
mod directory;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use kiln_archive::{Archive, CallSummary};
use kiln_net::ClusterAccess;
use kiln_protocol::CallId;
use prost::Message as _;

use self::client::{Answers, ask_quorums};
use self::directory::ReplicaDirectory;
use crate::incarnation::Origin;
use crate::stored_log::StoredLog;
use crate::wire::{Body, CallState, Fetch, ListCalls, LogVersion};
use crate::{CallLog, LogLength, ProtocolError};

/// A fetch for this version returns no entries, so a replica answers it from memory.
const MAX_VERSION: LogVersion = LogVersion {
    last_term: u32::MAX,
    entry_count: u32::MAX,
};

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

/// Reads calls from the replicas and the archive. Threads can share it.
pub struct LogReader {
    directory: ReplicaDirectory,
    archive: Archive,
}

impl LogReader {
    /// Creates a reader for the log replicas among `cluster.seeds`, and for the pools' groups as they
    /// form and retire. It connects when it needs to.
    pub fn new(cluster: &ClusterAccess, archive: Archive) -> Self {
        Self {
            directory: ReplicaDirectory::new(cluster),
            archive,
        }
    }

    /// The archive.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns the lowest group that may hold calls. Its replicas run the jobs that need only one group.
    pub fn find_first_group(&self) -> Result<Option<u16>, kiln_archive::Error> {
        let replicas = self.directory.list_replicas(&self.archive, None)?;
        Ok(replicas.iter().map(|replica| replica.id.group).min())
    }

    /// Returns the log groups that stopped with calls and are not among the cluster's seeds.
    pub fn list_unconfigured_groups(&self) -> Result<Vec<u16>, kiln_archive::Error> {
        let mut groups = self.archive.list_active_groups()?;
        groups.retain(|&group| !self.directory.has_seed(group));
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
        let answers = self.ask_groups(None, Body::ListCalls(ListCalls::default()))?;
        for (_, reply) in answers.replies {
            let Body::CallList(list) = reply else {
                return Err(ProtocolError::Unexpected.into());
            };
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
        Ok(LiveCalls {
            calls: calls.into_values().collect(),
            unavailable_groups: answers.unavailable_groups,
        })
    }

    /// Reads a call's records. Returns `None` if the call does not exist.
    pub fn read_call(&self, call_id: CallId) -> Result<Option<CallLog>, ReadError> {
        if let Some(manifest) = self.archive.read_manifest(call_id)? {
            return Ok(Some(manifest.into()));
        }
        let result = self.read_live_call(call_id);
        // The replicas with the end of the call may have archived and dropped it meanwhile.
        match self.archive.read_manifest(call_id)? {
            Some(manifest) => Ok(Some(manifest.into())),
            None => result,
        }
    }

    /// Finds the best log of a quorum, and gets its entries from one replica, whose disk may hold them.
    pub fn read_live_call(&self, call_id: CallId) -> Result<Option<CallLog>, ReadError> {
        let group = call_id.log_group();
        let build_fetch = |version| {
            Body::Fetch(Fetch {
                call_id,
                version,
                ..Default::default()
            })
        };
        let answers = self.ask_groups(Some(group), build_fetch(MAX_VERSION))?;
        if !answers.unavailable_groups.is_empty()
            || (answers.replies.is_empty() && self.list_unconfigured_groups()?.contains(&group))
        {
            return Err(ReadError::Unavailable(group));
        }
        let (mut heads, mut chunks) = (Vec::new(), Vec::new());
        for (replica, reply) in answers.replies {
            heads.extend(unpack_fetch_reply(reply, &mut chunks)?.map(|state| (replica, state)));
        }
        let Some(best_version) = heads.iter().map(|(_, state)| state.version).max() else {
            return Ok(None);
        };
        // The replica that answered first is likely to be the least loaded.
        heads.sort_by_key(|(_, state)| state.version < best_version);
        for (replica, _) in &heads {
            if let Some(reply) = replica.send_request(build_fetch(LogVersion::default()))?
                && let Some(state) = unpack_fetch_reply(reply, &mut chunks)?
                && state.version >= best_version
            {
                let mut log = StoredLog::new(Origin::parse(&state.origin)?);
                log.merge_state(&state, None);
                heads
                    .iter()
                    .for_each(|(_, head)| log.merge_state(head, None));
                return Ok(Some(CallLog::from_stored_log(call_id, &log, &chunks)));
            }
        }
        Err(ReadError::Unavailable(group))
    }

    /// Sends `request` to `group`, or to all groups. One that retires meanwhile is not unavailable.
    fn ask_groups(&self, group: Option<u16>, request: Body) -> Result<Answers, ReadError> {
        let list_replicas = || self.directory.list_replicas(&self.archive, group);
        let mut answers = ask_quorums(&list_replicas()?, request)?;
        if !answers.unavailable_groups.is_empty() {
            let replicas = list_replicas()?;
            (answers.unavailable_groups)
                .retain(|&group| replicas.iter().any(|replica| replica.id.group == group));
        }
        Ok(answers)
    }

    /// Returns the packed caller frames of the part of `range` that is in `call`.
    pub fn read_frames(&self, call: &CallLog, range: Range<u32>) -> Result<Bytes, ReadError> {
        Ok(call.read_frames(&self.archive, range)?)
    }
}

/// Returns the reply's state, and appends its agent audio to `chunks`.
fn unpack_fetch_reply(
    reply: Body,
    chunks: &mut Vec<u8>,
) -> Result<Option<CallState>, ProtocolError> {
    let Body::FetchReply(reply) = reply else {
        return Err(ProtocolError::Unexpected);
    };
    chunks.extend_from_slice(reply.chunks());
    Ok(reply.state)
}
