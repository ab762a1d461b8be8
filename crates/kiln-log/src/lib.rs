//! The durable, replicated log of each call.
//!
//! A call's log is one sequence of entries: caller frames and opaque control records. It belongs to
//! a group of three replicas and has one [`Writer`] at a time, which drives the quorum under a term
//! that the replicas granted. `docs/call-log.md` describes the protocol.
//!
//! The state machines do no I/O. They exchange encoded messages over connections that deliver in
//! order or close.

mod call_log;
mod chunk;
mod crash_file;
mod driver;
mod extent;
mod fragments;
mod frame_buffer;
mod groups;
mod incarnation;
mod membership;
mod pacing;
mod reader;
mod replica;
mod run;
mod stored_log;
mod upload_order;
mod wire;
mod writer;

use std::fmt;

pub use call_log::CallLog;
pub use driver::{RunError, Settings, check_not_retired, run};
pub use groups::{
    AssignedReplica, Assignment, FIRST_POOL_GROUP, GroupKeeper, LogHost, MAX_REPLICAS_PER_HOST,
    Planner, SlotHolder, SlotReport, SlotUpdate, forget_group, get_replica_directory, vacate_slot,
};
pub use kiln_archive::LoggedRecord;
use kiln_protocol::frame::CallerFrame;
pub use reader::{LiveCall, LiveCalls, LogReader, ReadError};
pub use replica::{CrashRecordUpdate, Replay, Replica, ReplicaSettings, ReplicaStatistics};
pub use wire::ProtocolError;
pub use writer::{
    AgentAudioCopies, AppendError, CallHandle, Claim, Flush, OpenError, OpenedCall, Priority,
    TakeoverError, Writer, WriterEvent, WriterSettings, WriterStatistics,
};

const REPLICA_COUNT: usize = kiln_protocol::ZONE_COUNT as usize;
const FRAME_SIZE: usize = size_of::<CallerFrame>();

/// One of the three replicas of a log group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaId {
    /// The log group.
    pub group: u16,
    /// The index in the group, below 3. It equals the replica's zone.
    pub slot: u8,
}

impl ReplicaId {
    /// Returns the id of `member`, or `None` if it is not a valid log replica.
    pub fn from_member(member: &kiln_protocol::node::Member) -> Option<Self> {
        let is_replica = member.role() == kiln_protocol::node::Role::Log
            && member.zone < kiln_protocol::ZONE_COUNT;
        let group = member.log_group.try_into().ok()?;
        is_replica.then_some(Self {
            group,
            slot: member.zone as u8,
        })
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "group {} slot {}", self.group, self.slot)
    }
}

/// The length of a prefix of a call's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogLength {
    /// Caller frames in the prefix.
    pub frame_count: u32,
    /// Control records in the prefix.
    pub record_count: u32,
}

impl LogLength {
    /// Frames plus records.
    pub const fn entry_count(self) -> u32 {
        self.frame_count + self.record_count
    }
}

/// Returns the slot that uploads a call's audio while that replica is healthy.
#[inline]
fn get_first_uploader(call_id: kiln_protocol::CallId) -> usize {
    upload_order::UploadOrder::from_call_id(call_id).get_first_slot()
}

#[inline]
fn count_frames(packed_frames: &[u8]) -> u32 {
    (packed_frames.len() / FRAME_SIZE) as u32
}
