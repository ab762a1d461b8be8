//! Bounds the damage of a call whose requests fail, or kill the workers that run them.
//!
//! The call owns every retry. The scheduler only counts its consecutive failures in each stage.

use std::time::Duration;

use kiln_protocol::{ConnectionId, Timestamp};
use rand::Rng;

/// Four lost workers, or six errors.
const MAX_COST: u32 = 12;
/// From this cost the request itself is the likely cause. It then gets no copies, and starts after
/// a random delay, which separates it from the requests that failed together with it.
const SUSPECT_COST: u32 = 6;
const MAX_DELAY_PER_COST: Duration = Duration::from_millis(100);
/// 100 ms of audio.
const MIN_PROGRESS_BYTES: usize = 800;

/// Why a request ended without its result. The value is its cost.
#[derive(Clone, Copy)]
pub(super) enum FailureCause {
    /// The worker refused or preempted the request, or there was no worker.
    Capacity = 0,
    /// The model failed, returned invalid output or stopped responding.
    Error = 2,
    /// The worker disconnected or went `Down` while it had the request.
    WorkerLoss = 3,
}

/// A call's failures in one stage since its last completed request.
#[derive(Clone, Copy, Default)]
pub(super) struct FailureBudget {
    cost: u32,
    failed_at: Timestamp,
    /// The most audio that a failed `tts` request has delivered.
    max_audio_bytes: usize,
    /// The retry prefers any other worker.
    pub last_worker: Option<ConnectionId>,
}

impl FailureBudget {
    /// Records the failure of a request that started at `started_at`. Concurrent requests count once.
    pub fn record_failure(&mut self, cause: FailureCause, started_at: Timestamp, now: Timestamp) {
        if started_at >= self.failed_at {
            (self.cost, self.failed_at) = (self.cost + cause as u32, now);
        }
    }

    /// Records the audio of a request that has failed. If it got further than all before it, the
    /// request is not what ended those. A clause's audio is finite, so its retries still are.
    pub fn record_progress(&mut self, audio_bytes: usize) {
        if audio_bytes >= self.max_audio_bytes + MIN_PROGRESS_BYTES {
            self.cost = 0;
        }
        self.max_audio_bytes = self.max_audio_bytes.max(audio_bytes);
    }

    pub fn has_failures(self) -> bool {
        self.cost > 0
    }

    pub fn is_suspect(self) -> bool {
        self.cost >= SUSPECT_COST
    }

    pub fn is_exhausted(self) -> bool {
        self.cost >= MAX_COST
    }

    pub fn draw_delay(self, rng: &mut impl Rng) -> Duration {
        rng.random_range(Duration::ZERO..=MAX_DELAY_PER_COST * self.cost)
    }
}
