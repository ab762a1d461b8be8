//! Tells a gateway that hears no carrier from one whose callers are all silent.
//!
//! The controllers compare this result between gateways, so an outage of the carrier moves no call.
//! A few silent calls prove nothing for a long time, so their signalling probes the carrier meanwhile.

use std::time::Duration;

use crate::media::Media;

/// Callers are not all silent for this long in total by chance.
const MAX_CALL_SILENCE: Duration = Duration::from_secs(60);
/// How much more the silence of a stream counts if it should have packets in silence too.
const CONTINUOUS_STREAM_WEIGHT: u32 = 30;
/// The time without input before each probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long signalling waits for the response to a probe. It allows two SIP retransmissions.
pub const CARRIER_PROBE_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(crate) struct CarrierSilence {
    /// Some call has had a packet since the last check.
    pub has_input: bool,
    /// The weighted sum over all calls of the time since then.
    call_silence: Duration,
    probes: Probes,
}

/// The state since the last packet or response to a probe.
#[derive(Default)]
struct Probes {
    elapsed: Duration,
    requested_count: u32,
    has_failed: bool,
}

impl CarrierSilence {
    /// Returns whether the carrier was heard in the last `interval`, or `None` if its silence proves
    /// nothing yet. `total_weight` is the sum of [`get_silence_weight`].
    pub fn check_interval(&mut self, interval: Duration, total_weight: u32) -> Option<bool> {
        if self.has_input || total_weight == 0 {
            return std::mem::take(self).has_input.then_some(true);
        }
        self.call_silence += interval * total_weight;
        self.probes.elapsed += interval;
        (self.call_silence >= MAX_CALL_SILENCE || self.probes.has_failed).then_some(false)
    }

    /// Returns whether the calls should probe the carrier now.
    pub fn poll_probe(&mut self) -> bool {
        let is_due = self.call_silence < MAX_CALL_SILENCE
            && self.probes.elapsed >= PROBE_INTERVAL * (self.probes.requested_count + 1);
        self.probes.requested_count += u32::from(is_due);
        is_due
    }

    /// A response does not reset `call_silence`, because the media path may have failed alone.
    pub fn record_probe(&mut self, is_answered: bool) {
        if is_answered {
            self.probes = Probes::default();
        } else {
            self.probes.has_failed |= self.probes.elapsed >= CARRIER_PROBE_TIMEOUT;
        }
    }
}

pub(crate) fn get_silence_weight(media: &Media) -> u32 {
    match media {
        Media::Rtp(session, _) if session.is_on_hold() => 0,
        Media::Rtp(session, _)
            if !session.expects_continuous_packets() && !session.is_move_pending() =>
        {
            1
        }
        Media::Twilio(stream) if !stream.is_continuous() => 1,
        Media::Rtp(..) | Media::Twilio(_) => CONTINUOUS_STREAM_WEIGHT,
        Media::None => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdict_comes_sooner_with_more_calls_and_with_continuous_streams() {
        for (total_weight, expected_ms) in [
            (0, None),
            (3, Some(20_000)),
            (300, Some(200)),
            (CONTINUOUS_STREAM_WEIGHT, Some(2000)),
            (20 * CONTINUOUS_STREAM_WEIGHT, Some(100)),
        ] {
            let (mut silence, interval) = (CarrierSilence::default(), Duration::from_millis(100));
            let time_ms = (100..100_000)
                .step_by(100)
                .find(|_| silence.check_interval(interval, total_weight) == Some(false));
            assert_eq!(time_ms, expected_ms);
            silence.has_input = true;
            assert_eq!(silence.check_interval(interval, total_weight), Some(true));
        }
    }

    /// Returns when a lone silent call yields a verdict. `is_answered` takes a probe's number.
    fn find_verdict_ms(is_answered: impl Fn(u32) -> bool) -> Option<u128> {
        let (mut silence, mut probe_count) = (CarrierSilence::default(), 0);
        let mut timeouts_ms = Vec::new();
        (100..100_000).step_by(100).find(|time_ms| {
            if timeouts_ms.contains(time_ms) {
                silence.record_probe(false);
            }
            let verdict = silence.check_interval(Duration::from_millis(100), 1);
            if silence.poll_probe() {
                probe_count += 1;
                match is_answered(probe_count) {
                    true => silence.record_probe(true),
                    false => timeouts_ms.push(time_ms + CARRIER_PROBE_TIMEOUT.as_millis()),
                }
            }
            verdict.is_some()
        })
    }

    #[test]
    fn unanswered_probe_is_a_cut_unless_a_later_one_is_answered() {
        assert_eq!(find_verdict_ms(|_| false), Some(3500));
        assert_eq!(find_verdict_ms(|number| number < 5), Some(7500));
        assert_eq!(find_verdict_ms(|number| number % 3 == 0), Some(60_000));
    }

    #[test]
    #[should_panic(expected = "the cut is not detected within 10 s")]
    fn known_issue_cut_of_the_media_path_alone_is_detected_with_a_single_silent_call() {
        assert!(
            find_verdict_ms(|_| true).unwrap() <= 10_000,
            "the cut is not detected within 10 s"
        );
    }
}
