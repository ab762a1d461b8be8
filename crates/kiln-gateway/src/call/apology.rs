//! The timing of the local prompt that plays when no controller can continue a call.

use std::time::Duration;

use kiln_protocol::{FRAME_DURATION, Timestamp};

/// The gateway cannot tell where a sentence ends, so the prompt waits for a long silence.
pub(super) const MIN_SILENCE: Duration = Duration::from_millis(4100);
const MAX_DELAY: Duration = Duration::from_secs(30);
/// The same in a shed call, whose caller may have begun a long account. The client retains 55 s.
const MAX_FINAL_DELAY: Duration = Duration::from_secs(50);
/// Another gateway starts to play soon after the carrier's packets have moved to it, so the prompt pauses
/// once one is this late.
const MAX_PACKET_DELAY: Duration = Duration::from_millis(20);
/// Less than `MIN_SILENCE`, so that a stream which moves during speech does not start the prompt.
const MAX_SUPPRESSED_PACKET_AGE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Apology {
    pub due_at: Timestamp,
    next_index: usize,
    pub started_at: Timestamp,
    /// The controller has given the call up, so no other stream or controller will continue it.
    pub is_final: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Play { frame_index: usize },
    Finished { elapsed_frame_count: usize },
}

/// Returns whether the carrier's next packet, which was due at `due_at`, may have gone to another gateway.
pub(super) fn is_packet_overdue(now: Timestamp, due_at: Timestamp) -> bool {
    now - due_at > MAX_PACKET_DELAY
}

impl Apology {
    pub fn new(now: Timestamp) -> Self {
        Self {
            due_at: now,
            next_index: 0,
            started_at: now,
            is_final: false,
        }
    }

    /// Returns whether the lack of RTP and RTCP may mean that another gateway has the call.
    /// `packet_due_at` is present for a source that sends its silence.
    pub fn may_have_moved(
        &self,
        now: Timestamp,
        last_packet_at: Timestamp,
        packet_due_at: Option<Timestamp>,
        was_cut_off: bool,
    ) -> bool {
        let packet_age = now - last_packet_at;
        last_packet_at < self.started_at
            || packet_due_at.is_some_and(|time| is_packet_overdue(now, time))
            || (was_cut_off && packet_age > MAX_SUPPRESSED_PACKET_AGE)
    }

    /// Returns whether the next step is the end of a prompt of `frame_count` frames.
    pub fn is_at_end(&self, frame_count: usize) -> bool {
        self.next_index == frame_count
    }

    /// Returns the step that is due in a prompt of `frame_count` frames. Speech pauses the prompt,
    /// and speech that continues until `MAX_DELAY` skips the rest. So does a hold, in which nothing is heard.
    pub fn poll_step(
        &mut self,
        now: Timestamp,
        caller_silence: Duration,
        is_on_hold: bool,
        frame_count: usize,
    ) -> Option<Step> {
        if self.next_index < frame_count && (is_on_hold || caller_silence < MIN_SILENCE) {
            let silent_at = now + MIN_SILENCE.saturating_sub(caller_silence);
            let max_delay = if self.is_final {
                MAX_FINAL_DELAY
            } else {
                MAX_DELAY
            };
            if is_on_hold || silent_at > self.started_at + max_delay {
                (self.next_index, self.due_at) = (frame_count, now);
            } else {
                self.due_at = self.due_at.max(silent_at);
            }
        }
        if now < self.due_at {
            return None;
        }
        let frame_index = self.next_index;
        self.next_index += 1;
        self.due_at += FRAME_DURATION;
        Some(match frame_index.checked_sub(frame_count) {
            None => Step::Play { frame_index },
            Some(elapsed_frame_count) => Step::Finished {
                elapsed_frame_count,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 100_000;

    /// Returns the times of a three-frame prompt's frames, and then of its end.
    /// The caller's audio arrives `slowdown` times slower than real time.
    fn list_step_times_ms(slowdown: u32, is_speaking: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut apology = Apology::new(Timestamp::from_millis(START_MS));
        let (mut times_ms, mut last_speech_at) = (Vec::new(), Timestamp::ZERO);
        for time_ms in (0..60_000).step_by(10) {
            let now = Timestamp::from_millis(START_MS + time_ms);
            if is_speaking(time_ms) {
                last_speech_at = now;
            }
            if let Some(
                Step::Play { .. }
                | Step::Finished {
                    elapsed_frame_count: 0,
                },
            ) = apology.poll_step(now, (now - last_speech_at) / slowdown, false, 3)
            {
                times_ms.push(time_ms);
            }
        }
        times_ms
    }

    #[test]
    fn prompt_plays_in_real_time_on_a_silent_line() {
        assert_eq!(list_step_times_ms(1, |_| false), [0, 20, 40, 60]);
    }

    #[test]
    fn speech_pauses_the_prompt_and_a_pause_inside_a_number_does_not_resume_it() {
        let times_ms = list_step_times_ms(1, |time_ms| matches!(time_ms, 30..=1000 | 5000..=6000));
        assert_eq!(times_ms, [0, 20, 10_100, 10_120]);
    }

    #[test]
    #[should_panic(expected = "the caller hears nothing for 6 s")]
    fn known_issue_noise_after_a_turn_does_not_outlast_the_callers_timeout() {
        let start_ms = list_step_times_ms(1, |time_ms| matches!(time_ms, 0 | 3000..3200))[0];
        assert!(start_ms < 6000, "the caller hears nothing for 6 s");
    }

    #[test]
    #[should_panic(expected = "the call ends without the prompt")]
    fn known_issue_caller_who_speaks_for_a_minute_hears_the_prompt() {
        let times_ms = list_step_times_ms(1, |time_ms| time_ms < 55_000);
        assert!(times_ms.len() == 4, "the call ends without the prompt");
    }

    #[test]
    fn delay_of_the_audio_does_not_count_as_silence() {
        assert_eq!(list_step_times_ms(2, |time_ms| time_ms == 0)[0], 8200);
    }

    #[test]
    fn prompt_needs_a_packet_that_follows_its_start_and_is_recent() {
        let apology = Apology::new(Timestamp::from_millis(1000));
        for (packet_ms, now_ms, is_continuous, was_cut_off, expected) in [
            (999, 1000, false, false, true),
            (1000, 9000, false, false, false),
            (1000, 4000, false, true, false),
            (1000, 5100, false, true, true),
            (1000, 1040, true, false, false),
            (1000, 1041, true, false, true),
        ] {
            let [now, last_packet_at] = [now_ms, packet_ms].map(Timestamp::from_millis);
            let packet_due_at = is_continuous.then_some(last_packet_at + FRAME_DURATION);
            let actual = apology.may_have_moved(now, last_packet_at, packet_due_at, was_cut_off);
            assert_eq!(actual, expected, "now_ms {now_ms}");
        }
    }

    #[test]
    fn hold_skips_the_rest_of_the_prompt() {
        let mut apology = Apology::new(Timestamp::ZERO);
        let steps = [(0, false), (20, true), (40, false)].map(|(time_ms, is_on_hold)| {
            apology.poll_step(Timestamp::from_millis(time_ms), MIN_SILENCE, is_on_hold, 9)
        });
        let build_end = |elapsed_frame_count| {
            Some(Step::Finished {
                elapsed_frame_count,
            })
        };
        assert_eq!(
            steps,
            [
                Some(Step::Play { frame_index: 0 }),
                build_end(0),
                build_end(1)
            ]
        );
    }

    #[test]
    fn continuous_speech_skips_the_prompt() {
        assert_eq!(list_step_times_ms(1, |_| true), [25_910]);
    }
}
