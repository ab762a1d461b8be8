//! The history checker. It judges Kiln's promises from three sources, none of which is a counter
//! of the platform: what callers sent and heard, the call logs as read back, and the ledger.
//!
//! 1. Each caller feeds a [`CallObservation`].
//! 2. [`Findings::check_call`] compares it with the call's [`LoggedCall`]; both can then be freed.
//! 3. [`Findings::merge`] joins the findings of several threads or machines.
//! 4. [`Findings::check_ledger`] adds the checks that need the ledger and returns the [`Report`].
//!    A shard of a run calls [`Findings::check_shard_ledger`] instead.
//!
//! These steps have no I/O. [`ClusterChecker`] runs the second against a live cluster.

mod anonymous;
mod call;
mod cluster;
mod faults;
mod findings;
mod ledger;
mod logged;
mod observation;

pub use anonymous::AnonymousRequests;
pub use cluster::{CheckProgress, ClusterChecker, ScanSettings};
pub use faults::{FaultHistory, GatewayFaultKind};
pub use findings::{
    CheckedCounts, Exemption, ExemptionCounts, Findings, LossSite, MoveCounts, PayoutCounts,
    Report, Timings, TurnPhases, UnreceivedFrames, Violation, ViolationKey, Violations,
};
pub use logged::{LoggedCall, LoggedFrames};
pub use observation::{
    CallObservation, CallerIntent, FrameDigest, MAX_SENDER_LAG, PacketTransit, Transport, WordKind,
};
