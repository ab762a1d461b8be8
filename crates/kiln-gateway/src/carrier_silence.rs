//! Tells a gateway that hears no carrier from one whose callers are all silent.
//!
//! The controllers compare this result between gateways, so an outage of the carrier moves no call.

use std::time::Duration;

use crate::media::Media;

/// Callers are not all silent for this long in total by chance.
const MAX_CALL_SILENCE: Duration = Duration::from_secs(60);
/// How much more the silence of a stream counts if it should have packets in silence too.
const CONTINUOUS_STREAM_WEIGHT: u32 = 30;

#[derive(Default)]
pub(crate) struct CarrierSilence {
    /// Some call has had a packet since the last check.
    pub has_input: bool,
    /// The weighted sum over all calls of the time since then.
    call_silence: Duration,
}

impl CarrierSilence {
    /// Returns whether the carrier was heard in the last `interval`, or `None` if its silence proves
    /// nothing yet. `total_weight` is the sum of [`get_silence_weight`].
    pub fn check_interval(&mut self, interval: Duration, total_weight: u32) -> Option<bool> {
        let has_input = std::mem::take(&mut self.has_input);
        if has_input || total_weight == 0 {
            self.call_silence = Duration::ZERO;
            return has_input.then_some(true);
        }
        self.call_silence += interval * total_weight;
        (self.call_silence >= MAX_CALL_SILENCE).then_some(false)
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

    /// A stream that is not yet known to be continuous has the weight 1.
    #[test]
    #[should_panic(expected = "the cut is not detected within 10 s")]
    fn known_issue_cut_from_the_carrier_is_detected_with_a_single_new_call() {
        let result = CarrierSilence::default().check_interval(Duration::from_secs(10), 1);
        assert_eq!(result, Some(false), "the cut is not detected within 10 s");
    }
}
