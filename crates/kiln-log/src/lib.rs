//! The durable, replicated log of each call.
//!
//! A call's log is one sequence of entries: caller frames and opaque control records. It belongs to
//! a group of three replicas and has one [`Writer`] at a time, which drives the quorum under a term
//! that the replicas granted.
//!
//! The state machines do no I/O. They exchange encoded messages over connections that deliver in
//! order or close.
//!
//! # Terms
//!
//! Entries carry no term of their own. A replica's log changes term only in one journal entry together
//! with the whole adopted log, so a partly copied log never outranks a complete one.
//!
//! # Recovery
//!
//! A restarted replica cannot tell an intact disk from an old one. So it draws a random **incarnation**
//! id at every start, and votes on a call only if one of these holds:
//!
//! - The call's first writer saw this incarnation before it created the call's id.
//! - The replica has **recovered** the call: it has read both peers and adopted the highest promise and
//!   the best log of the three.
//! - The replica stopped cleanly and named one peer process as its **witness**. That process still runs
//!   and knows of no incarnation of the slot since the stop, so the disk is current.
//! - The process crashed, and its journals match its **crash record**. A replica notes in `/dev/shm/kiln-log-*` how far it has
//!   synced before it sends a vote. An old or damaged disk does not match, and a reboot or a new container removes the record.
//!
//! Replicas share a grow-only set of their group's incarnations, and two votes count together only if
//! their sets are equal. That voids a vote whose replica has since lost its disk. A replica that learns
//! of another incarnation of its own slot recovers again, in case it was replaced while it was cut off.
//!
//! A takeover needs no archive, because replicas keep the open turn's frames in memory. A call's control
//! records must total under 60 MiB, because a takeover without a snapshot reads them in one message.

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
