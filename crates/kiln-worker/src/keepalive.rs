//! Tells the controller that a streaming step still runs while it has no words to send.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Well below the controller's `progress_timeout_ms`.
const INTERVAL: Duration = Duration::from_millis(500);
/// How long a step may wait after a word.
const WORD_TIMEOUT: Duration = Duration::from_secs(10);
/// A first response cancels the request's copies on other workers, so a step without words sends
/// one only shortly before the controller's `response_timeout_ms`.
const FIRST_RESPONSE_DELAY: Duration = Duration::from_secs(7);

/// The period in which one step sends keepalives. After it, the controller's timeouts apply.
#[derive(Clone)]
pub(crate) struct Keepalive(Arc<Mutex<std::ops::Range<Instant>>>);

impl Keepalive {
    pub fn new(now: Instant) -> Self {
        Self(Arc::new(Mutex::new(now + FIRST_RESPONSE_DELAY..now)))
    }

    fn lock_period(&self) -> MutexGuard<'_, std::ops::Range<Instant>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn record_words(&self, now: Instant) {
        self.lock_period().start = now;
        self.extend_timeout(WORD_TIMEOUT, now);
    }

    pub fn extend_timeout(&self, timeout: Duration, now: Instant) {
        let mut period = self.lock_period();
        period.end = period.end.max(now + timeout.min(Duration::from_hours(1)));
    }

    /// Calls `send_keepalive` at each interval within the period.
    pub async fn run_timer(&self, send_keepalive: impl Fn()) -> Infallible {
        loop {
            tokio::time::sleep(INTERVAL).await;
            if self.lock_period().contains(&Instant::now()) {
                send_keepalive();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepalives_last_from_the_first_response_until_the_timeout() {
        let started_at = Instant::now();
        let to_instant = |seconds| started_at + Duration::from_secs(seconds);
        let keepalive = Keepalive::new(started_at);
        assert!(keepalive.lock_period().is_empty());
        keepalive.extend_timeout(Duration::from_secs(30), started_at);
        assert_eq!(*keepalive.lock_period(), to_instant(7)..to_instant(30));
        keepalive.record_words(to_instant(1));
        assert_eq!(*keepalive.lock_period(), to_instant(1)..to_instant(30));
        keepalive.record_words(to_instant(25));
        assert_eq!(*keepalive.lock_period(), to_instant(25)..to_instant(35));
    }
}
