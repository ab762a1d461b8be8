//! Tells a shed call from a dropped one, by what the caller heard.

use std::time::Duration;

use kiln_protocol::UNKNOWN_WORD;

use crate::schedule::Schedule;
use crate::timeline::{CallEvent, Timeline};

/// The gateway's default apology.
const NOTICE_TEXT: &str =
    "I am sorry, we have a technical problem and I cannot continue this call.";
/// The caller must have understood this many of its words.
const MIN_WORD_COUNT: usize = 8;
/// The cause with which a native client's call ends if it was shed. Its application tells the caller.
pub(crate) const SHED_CAUSE: &str = "Shed";
/// The notice follows the shortage's start, or the agent's last sound, within this time.
const MAX_NOTICE_DELAY: Duration = Duration::from_secs(3);
/// Or it starts in the caller's first pause of 4 s, the shortest that `talk_overs` always allows.
const MAX_PAUSE: Duration = Duration::from_millis(4500);
/// The timeline has only the start of a backchannel or a noise.
const SHORT_SOUND_DURATION: Duration = Duration::from_millis(500);
/// A call that was shed as the shortage ended may be told this much later, if the caller talks.
const MAX_TURN_DURATION: Duration = Duration::from_secs(50);
/// The calls that continue must be back to normal this long into a shortage.
const SETTLING_DURATION: Duration = Duration::from_secs(10);

/// Returns when the caller was first told that the call cannot go on.
pub(crate) fn find_notice_time(timeline: &Timeline) -> Option<Duration> {
    // A pause or the caller's speech splits the notice into several runs.
    let (mut start_time, mut word_count) = (None, 0);
    for (time, event) in timeline {
        match event {
            CallEvent::Disconnected(cause) if cause == SHED_CAUSE => return Some(*time),
            CallEvent::AgentSpoke { text, reply, .. } => {
                let words = text.split_whitespace().filter(|word| *word != UNKNOWN_WORD);
                let is_notice_word = |word| NOTICE_TEXT.split(' ').any(|other| other == word);
                (start_time, word_count) =
                    match reply.is_none() && words.clone().all(is_notice_word) {
                        true => (start_time.or(Some(*time)), word_count + words.count()),
                        false => (None, 0),
                    };
                if word_count >= MIN_WORD_COUNT {
                    return start_time;
                }
            }
            _ => {}
        }
    }
    None
}

/// Returns whether the call of `timeline`, which the platform has ended, counts as shed.
pub(crate) fn is_shed(timeline: &Timeline, schedule: &Schedule) -> bool {
    let Some(notice_time) = find_notice_time(timeline) else {
        return false;
    };
    let (mut agent_end, mut caller_end) = (Duration::ZERO, Duration::ZERO);
    for (time, event) in timeline.iter().filter(|(time, _)| *time < notice_time) {
        match event {
            CallEvent::AgentSpoke { duration, .. } => agent_end = agent_end.max(*time + *duration),
            CallEvent::TurnEnded => caller_end = caller_end.max(*time),
            CallEvent::Backchannel | CallEvent::Noise => {
                caller_end = caller_end.max(*time + SHORT_SOUND_DURATION)
            }
            _ => {}
        }
    }
    schedule.iter_shortages().any(|shortage| {
        (shortage.start..shortage.end + MAX_TURN_DURATION).contains(&notice_time)
            && (notice_time <= shortage.start.max(agent_end) + MAX_NOTICE_DELAY
                || notice_time <= caller_end + MAX_PAUSE)
    })
}

/// Returns whether a turn that ends at `time` shows how the calls that continue fare in a shortage.
pub(crate) fn is_shortage_settled(time: Duration, schedule: &Schedule) -> bool {
    (schedule.iter_shortages())
        .any(|shortage| (shortage.start + SETTLING_DURATION..shortage.end).contains(&time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_timely_notice_in_a_declared_shortage_sheds_a_call() {
        let mut schedule = Schedule::default();
        schedule.add_shortage(Duration::from_secs(100)..Duration::from_secs(120));
        let notice = NOTICE_TEXT;
        for (turn_end_s, notice_s, text, expected) in [
            (90, 103, notice, true),
            (90, 104, notice, false),
            (110, 114, notice, true),
            (110, 115, notice, false),
            (110, 114, "Are you still there?", false),
            (110, 114, "I am sorry,", false),
            (90, 94, notice, false),
            (170, 174, notice, false),
        ] {
            let prompt = CallEvent::AgentSpoke {
                text: text.to_owned(),
                duration: Duration::from_secs(5),
                reply: None,
            };
            let timeline = [(turn_end_s, CallEvent::TurnEnded), (notice_s, prompt)]
                .map(|(time_s, event)| (Duration::from_secs(time_s), event));
            assert_eq!(
                is_shed(&timeline.to_vec(), &schedule),
                expected,
                "notice_s {notice_s}"
            );
        }
    }
}
