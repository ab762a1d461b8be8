//! Turns the answers to a series of probes into a verdict.

use std::time::Duration;

pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(750);
/// One answer may be late, or predate the failure of every controller, so two probes must fail.
const MIN_FAILURE_DURATION: Duration = PROBE_INTERVAL.saturating_mul(2);
/// The verdict must precede the apology, which starts 10 s after the last acknowledgement.
const MAX_FAILURE_DURATION: Duration = PROBE_INTERVAL.saturating_mul(10);
/// Reconnecting takes several round trips, each of which suffers the delay in both directions.
const DELAY_MARGIN_FACTOR: u32 = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    #[default]
    Connected,
    /// One more failed probe means `CutOff`.
    Doubtful,
    CutOff,
}

#[derive(Default)]
pub(super) struct Probes {
    pub verdict: Verdict,
    /// Whether any node that answered the last probe reported a live controller.
    answer: Option<bool>,
    /// The consecutive probes that have failed.
    failure_count: u32,
    /// Their share of the timeout. Each counts by the timeout of its own time, so that the end of
    /// a delay does not bring the verdict at once.
    elapsed_percent: u128,
}

impl Probes {
    pub fn record_answer(&mut self, peer_has_controller: bool) {
        self.answer = self.answer.max(Some(peer_has_controller));
    }

    pub fn clear_failures(&mut self) {
        *self = Self::default();
    }

    /// Ends a probe. `delay` is the excess that recurred in the controllers' last messages.
    pub fn evaluate_probe(&mut self, has_controller: bool, delay: Duration) {
        let answer = self.answer.take();
        if answer == Some(false) || (answer.is_some() && has_controller) {
            return self.clear_failures();
        }
        let timeout = match answer {
            // The network works, so the controllers are more likely slow than unreachable.
            Some(_) => MAX_FAILURE_DURATION,
            None => (delay.saturating_mul(DELAY_MARGIN_FACTOR))
                .clamp(MIN_FAILURE_DURATION, MAX_FAILURE_DURATION),
        };
        let probe_percent = (100 * PROBE_INTERVAL.as_millis()).div_ceil(timeout.as_millis());
        self.failure_count += 1;
        self.elapsed_percent += probe_percent;
        if self.elapsed_percent >= 100 {
            self.verdict = Verdict::CutOff;
        } else if self.elapsed_percent + probe_percent >= 100 && self.verdict == Verdict::Connected
        {
            self.verdict = Verdict::Doubtful;
        }
    }

    /// Returns whether the controllers may have taken this gateway for failed, whatever the verdict.
    pub fn has_repeated_failures(&self) -> bool {
        self.failure_count >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    fn evaluate_probes<const N: usize>(
        has_controller: bool,
        answers: [&[bool]; N],
    ) -> [Verdict; N] {
        let mut probes = Probes::default();
        answers.map(|answers| {
            for answer in answers {
                probes.record_answer(*answer);
            }
            probes.evaluate_probe(has_controller, Duration::ZERO);
            probes.verdict
        })
    }

    fn count_probes_until_cut_off(delay: Duration) -> Option<u32> {
        let mut probes = Probes::default();
        (1..100).find(|_| {
            probes.evaluate_probe(false, delay);
            probes.verdict == CutOff
        })
    }

    #[test]
    fn gateway_that_hears_heartbeats_but_cannot_send_is_cut_off() {
        assert_eq!(
            evaluate_probes(true, [&[], &[], &[true]]),
            [Doubtful, CutOff, Connected]
        );
    }

    #[test]
    fn single_unanswered_probe_is_not_isolation() {
        assert_eq!(
            evaluate_probes(false, [&[], &[false], &[]]),
            [Doubtful, Connected, Doubtful]
        );
    }

    #[test]
    fn outage_of_the_log_or_of_every_controller_is_not_isolation() {
        assert_eq!(evaluate_probes(true, [&[true], &[true]]), [Connected; 2]);
        // The first answer predates the outage.
        assert_eq!(
            evaluate_probes(false, [&[true], &[false], &[false]]),
            [Connected; 3]
        );
    }

    #[test]
    fn gateway_is_cut_off_if_only_its_peers_hear_controllers_in_ten_probes() {
        assert_eq!(
            evaluate_probes(false, [&[true, false]; 10])[7..],
            [Connected, Doubtful, CutOff]
        );
    }

    #[test]
    fn end_of_a_delay_does_not_bring_the_verdict_at_once() {
        let mut probes = Probes::default();
        for delay in [Duration::MAX, Duration::MAX, Duration::MAX, Duration::ZERO] {
            probes.evaluate_probe(false, delay);
        }
        assert_eq!(probes.verdict, Doubtful);
    }

    #[test]
    fn recurring_delays_defer_the_verdict_up_to_a_limit() {
        let delays = [0, 50, 150].map(Duration::from_millis);
        assert_eq!(delays.map(count_probes_until_cut_off), [2, 2, 5].map(Some));
        assert_eq!(count_probes_until_cut_off(Duration::MAX), Some(10));
    }
}
