//! Lists the packets around a violation, so that it can be explained after the run.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::CallCheck;
use super::clocks::ClockOffsets;
use super::frames::LogIndexes;
use crate::observation::{HeardRun, NO_AUDIO};

/// A trace extends this far to each side of its violation.
const TRACE_MARGIN: Duration = Duration::from_millis(700);

impl CallCheck<'_> {
    pub(super) fn add_packet_traces(&mut self, log_indexes: &LogIndexes, offsets: &ClockOffsets) {
        for (index, time) in std::mem::take(&mut self.traced_examples) {
            let period = time - TRACE_MARGIN..time + TRACE_MARGIN;
            self.findings.violations.examples[index].packet_trace =
                self.format_packet_trace(period, log_indexes, offsets);
        }
    }

    fn format_packet_trace(
        &self,
        period: Range<Timestamp>,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> String {
        let observation = self.observation;
        let frames =
            observation.count_frames_by(period.start)..observation.count_frames_by(period.end);
        let caller_events = frames.map(|frame| {
            let description = self.describe_caller_frame(frame, log_indexes, offsets);
            (observation.get_delivery_time(frame), description)
        });
        let agent_events = (observation.heard_runs.iter())
            .filter(|run| run.last_arrival >= period.start && run.first_arrival < period.end)
            .map(|run| (run.first_arrival, self.describe_transit(run)));
        let gap_events = (observation.sender_gaps.iter())
            .filter(|gap| gap.end >= period.start && gap.start < period.end)
            .map(|gap| {
                let end = observation.format_time(gap.end);
                (
                    gap.start,
                    format!("the gateway may have sent nothing until {end}"),
                )
            });
        let mut events = Vec::from_iter(caller_events.chain(agent_events).chain(gap_events));
        events.sort_by_key(|(time, _)| *time);
        (events.iter())
            .map(|(time, text)| format!("{} {text}\n", observation.format_time(*time)))
            .collect()
    }

    fn describe_caller_frame(
        &self,
        frame: u32,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> String {
        let observation = self.observation;
        let word = (observation.spoken_words.iter()).find(|word| word.frames.contains(&frame));
        let outcome = match log_indexes.get(frame) {
            Some(index) => {
                let read_time = self.map_read_time(index, offsets);
                let read_time = read_time.map_or("?".into(), |time| observation.format_time(time));
                let leg = self.log.frames.get_leg(index);
                format!("log index {index}, read by leg {leg} at {read_time}")
            }
            None if observation.digests[frame as usize] == NO_AUDIO => "lost on the line".into(),
            None if log_indexes.late_frames.contains_key(&frame) => "late".into(),
            None if self.find_late_packet(frame).is_some() => "in a late packet".into(),
            None => format!("not logged, sent to {:?}", observation.find_gateways(frame)),
        };
        let text = word.map_or("", |word| word.text.as_str());
        let uncertainty = observation.get_delivery_uncertainty(frame..frame + 1);
        format!("caller frame {frame} {text:?}, written within {uncertainty:?}: {outcome}")
    }

    fn describe_transit(&self, run: &HeardRun) -> String {
        format!(
            "agent {} until {}, held for {:?} and {:?}{}{}",
            self.describe_run(run),
            self.observation.format_time(run.last_arrival),
            run.first_arrival - run.get_first_departure(),
            run.last_arrival - run.get_last_departure(),
            if run.starts_talkspurt {
                ", starts a talkspurt"
            } else {
                ""
            },
            if run.follows_packet_loss {
                ", follows a packet loss"
            } else {
                ""
            },
        )
    }
}
