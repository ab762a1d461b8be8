//! The client's timeouts and intervals.

use std::time::Duration;

pub use kiln_protocol::frame::SHORT_FENCE_AGE as MAX_STAMP_AGE;

/// The longest outage that a call survives. After it, a call is stalled.
pub const RESUME_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// The minimum time between batches on one connection. Control messages do not wait for it.
    pub batch_interval: Duration,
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
            open_timeout: Duration::from_secs(6),
            // The failover follows the outage.
            resume_timeout: RESUME_TIMEOUT + Duration::from_secs(2),
            needs_lease: false,
        }
    }
}
