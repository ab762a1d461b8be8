//! The client's timeouts and intervals.

use std::time::Duration;

/// The age of a stamp above which an agent frame is not played.
pub const MAX_STAMP_AGE: Duration = Duration::from_millis(80);

/// The longest outage that a call survives. After it, a call is stalled.
pub const RESUME_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// The minimum time between batches on one connection. Control messages do not wait for it.
    pub batch_interval: Duration,
    /// How far ahead of real time the user plays audio. It is subtracted from [`MAX_STAMP_AGE`].
    pub playout_lead: Duration,
    /// The time after which an open that no controller has answered counts as refused.
    /// A controller lets an open ring for up to 5 s.
    pub open_timeout: Duration,
    /// The time without progress after which a call ends as lost. A user that must still deliver
    /// its frames sets a longer one, and acts on `is_stalled` instead.
    pub resume_timeout: Duration,
    /// Whether audio plays only within a lease. A gateway needs this, because another can replace it.
    pub needs_lease: bool,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            batch_interval: Duration::from_millis(4),
            playout_lead: Duration::ZERO,
            open_timeout: Duration::from_secs(6),
            // The failover follows the outage.
            resume_timeout: RESUME_TIMEOUT + Duration::from_secs(2),
            needs_lease: false,
        }
    }
}
