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
            // A run without a whole word may be of any prompt.
            CallEvent::AgentSpoke { text, reply, .. } if !text.is_empty() => {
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
    let events = timeline.iter().filter(|(time, _)| *time < notice_time);
    let agent_ends = events.clone().filter_map(|(time, event)| match event {
        CallEvent::AgentSpoke { duration, .. } => Some(*time + *duration),
        _ => None,
    });
    let agent_end = agent_ends.max().unwrap_or_default();
    schedule.iter_shortages().any(|shortage| {
        let start = shortage.start.max(agent_end);
        let (mut caller_end, mut is_in_turn, mut has_missed_pause) = (Duration::ZERO, false, false);
        for (time, event) in events.clone() {
            let sound_duration = match event {
                CallEvent::TurnStarted(_) | CallEvent::TurnEnded => Duration::ZERO,
                CallEvent::Backchannel | CallEvent::Noise => SHORT_SOUND_DURATION,
                _ => continue,
            };
            let is_turn_end = *event == CallEvent::TurnEnded;
            has_missed_pause |=
                !(is_in_turn || is_turn_end) && *time > start.max(caller_end) + MAX_PAUSE;
            is_in_turn = matches!(event, CallEvent::TurnStarted(_)) || is_in_turn && !is_turn_end;
            if !matches!(event, CallEvent::TurnStarted(_)) {
                caller_end = caller_end.max(*time + sound_duration);
            }
        }
        // A notice that starts inside her turn precedes the pause at its end.
        let is_in_first_pause = is_in_turn || notice_time <= caller_end + MAX_PAUSE;
        (shortage.start..shortage.end + MAX_TURN_DURATION).contains(&notice_time)
            && (notice_time <= start + MAX_NOTICE_DELAY || is_in_first_pause && !has_missed_pause)
    })
}

/// Returns whether the notice of a shed call answered a turn that would be unanswered after `deadline`.
pub(crate) fn is_answered_by_notice(
    deadline: Duration,
    timeline: &Timeline,
    schedule: &Schedule,
) -> bool {
    find_notice_time(timeline).is_some_and(|time| time <= deadline) && is_shed(timeline, schedule)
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

    fn build_timeline(events: &[(u64, CallEvent)], notice_s: u64) -> (Timeline, Schedule) {
        let mut schedule = Schedule::default();
        schedule.add_shortage(Duration::from_secs(100)..Duration::from_secs(120));
        let events = (events.iter().cloned()).chain([(notice_s, build_prompt(NOTICE_TEXT))]);
        let timeline = events.map(|(time_s, event)| (Duration::from_secs(time_s), event));
        (timeline.collect(), schedule)
    }

    fn build_prompt(text: &str) -> CallEvent {
        CallEvent::AgentSpoke {
            text: text.to_owned(),
            duration: Duration::from_secs(1),
            reply: None,
        }
    }

    #[test]
    fn notice_must_come_in_the_first_long_pause() {
        for (second_turn_s, expected) in [(106, true), (107, false)] {
            let events = [
                (102, CallEvent::TurnEnded),
                (second_turn_s, CallEvent::TurnStarted("hello".into())),
                (114, CallEvent::TurnEnded),
            ];
            let (timeline, schedule) = build_timeline(&events, 118);
            assert_eq!(is_shed(&timeline, &schedule), expected);
        }
    }

    #[test]
    fn notice_in_a_pause_of_a_turn_is_timely_unless_it_missed_an_earlier_pause() {
        for (turn_start_s, expected) in [(95, true), (107, false)] {
            let events = [(turn_start_s, CallEvent::TurnStarted("hello".into()))];
            let (timeline, schedule) = build_timeline(&events, 114);
            assert_eq!(is_shed(&timeline, &schedule), expected);
        }
    }

    #[test]
    fn fragment_of_a_prompt_does_not_start_the_notice() {
        let (timeline, _) = build_timeline(&[(101, build_prompt(""))], 110);
        assert_eq!(find_notice_time(&timeline), Some(Duration::from_secs(110)));
    }

    #[test]
    fn notice_answers_no_turn_that_was_already_overdue() {
        let events = [
            (102, CallEvent::TurnEnded),
            (114, build_prompt("One moment please.")),
        ];
        let (timeline, schedule) = build_timeline(&events, 116);
        assert!(is_shed(&timeline, &schedule));
        for (deadline_s, expected) in [(116, true), (112, false)] {
            let deadline = Duration::from_secs(deadline_s);
            assert_eq!(
                is_answered_by_notice(deadline, &timeline, &schedule),
                expected
            );
        }
    }
}
