//! `audio_disorder` and `stale_audio`: the order and the timing of the agent's frames.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::clocks::ClockOffsets;
use super::frames::LogIndexes;
use super::held::count_frames;
use crate::findings::Exemption;
use crate::findings::ViolationKey::{AudioDisorder, StaleAudio};
use crate::observation::{HeardRun, MAX_FRAME_INTERVAL, WordKind};

const MAX_STALE_TIME: Duration = Duration::from_millis(100);
/// By this much continuous speech, any voice detector has reported a barge-in.
const MAX_BARGE_IN_FRAMES: usize = 25;

impl CallCheck<'_> {
    pub(super) fn check_audio_order(&mut self) {
        self.findings.excused.add(
            Exemption::AgentPacketsLost,
            self.observation.lost_packet_count,
        );
        let mut previous: Option<&HeardRun> = None;
        let mut previous_reply: Option<&HeardRun> = None;
        let mut newest_epoch = None;
        for run in &self.observation.heard_runs {
            self.findings.checked.agent_frames += u64::from(run.frame_count);
            if run.follows_packet_loss {
                previous_reply = None;
            }
            let problem = if run.get_epoch().is_some() && run.get_epoch() < newest_epoch {
                Some("an older epoch follows a newer one")
            } else if run.follows_packet_loss {
                previous
                    .is_some_and(|previous| is_repeat(previous, run))
                    .then_some("the epoch repeats audio after a packet loss")
            } else {
                find_discontinuity(previous, previous_reply, run)
            };
            if let Some(problem) = problem {
                let predecessor =
                    previous.map_or("silence".into(), |previous| self.describe_run(previous));
                let explanation = format!(
                    "{problem}: {} follows {predecessor}",
                    self.describe_run(run)
                );
                self.report_violations_at(run.first_arrival, (AudioDisorder, 1), explanation, None);
            }
            newest_epoch = newest_epoch.max(run.get_epoch());
            previous = Some(run);
            if !run.first.is_fixed_prompt {
                previous_reply = Some(run);
            }
        }
    }

    pub(super) fn check_stale_audio(&mut self, offsets: &ClockOffsets) {
        // Each entry cancels every epoch below it. The log orders them by epoch.
        let mut cancellations: Vec<(Epoch, Timestamp)> = Vec::new();
        // When the controller chose to stop the audio, by the index in `cancellations`.
        let mut stop_times = BTreeMap::new();
        let mut previous_clock_us = 0;
        for record in &self.log.records {
            let new_epoch = match &record.kind {
                Some(Kind::EpochRaised(raised)) => Some(raised.epoch),
                Some(Kind::TermStarted(started))
                    if self.echoes_resume(record, previous_clock_us) =>
                {
                    Some(Epoch::new(started.term, 0))
                }
                _ => None,
            };
            previous_clock_us = record.client_clock_us;
            if let Some(new_epoch) = new_epoch {
                let time = self.map_record_time(record, offsets);
                self.findings.checked.cancellations += u64::from(time.is_some());
                if let (Some(Kind::EpochRaised(raised)), Some(time)) = (&record.kind, time) {
                    let stop_clock_us = raised.stop_clock_us.unwrap_or(record.client_clock_us);
                    let lead_us = record.client_clock_us.saturating_sub(stop_clock_us);
                    stop_times.insert(cancellations.len(), time - Duration::from_micros(lead_us));
                }
                cancellations.push((new_epoch, time.unwrap_or(Timestamp::MAX)));
            }
        }

        let mut stale_runs: BTreeMap<usize, Vec<&HeardRun>> = BTreeMap::new();
        let mut last_runs = BTreeMap::new();
        for run in &self.observation.heard_runs {
            let Some(epoch) = run
                .get_epoch()
                .or_else(|| self.find_prompt_epoch(run, offsets))
            else {
                continue;
            };
            let index = cancellations.partition_point(|(new_epoch, ..)| *new_epoch <= epoch);
            last_runs.insert(index, run);
            if let Some((_, cancelled_at)) = cancellations.get(index)
                && run.last_arrival - *cancelled_at > MAX_STALE_TIME
            {
                stale_runs.entry(index).or_default().push(run);
            }
        }
        for (index, run) in last_runs {
            // Other audio had ended by itself, or had been paused earlier.
            if let Some(&stop_time) = stop_times.get(&index)
                && run.last_arrival + MAX_FRAME_INTERVAL > stop_time
            {
                (self.findings.timings.stops_to_silence).push(run.last_arrival - stop_time);
            }
        }
        for (index, runs) in stale_runs {
            let (new_epoch, cancelled_at) = cancellations[index];
            if let Some(last) = runs.last()
                && !self.exempt_audio_held_by_gateway(runs.iter().copied())
                && !self.exempt_audio_sent_by(cancelled_at + MAX_STALE_TIME, runs.iter().copied())
            {
                let explanation = format!(
                    "{} ended {} ms after the change to epoch {new_epoch} at {}, and was held for {} ms",
                    self.describe_run(last),
                    (last.last_arrival - cancelled_at).as_millis(),
                    self.observation.format_time(cancelled_at),
                    (last.last_arrival - last.get_last_departure()).as_millis()
                );
                if last.get_min_last_arrival() - cancelled_at > MAX_STALE_TIME {
                    self.report_violations_at(cancelled_at, (StaleAudio, 1), explanation, None);
                } else {
                    self.findings
                        .excused
                        .add(Exemption::InconclusiveStaleAudio, 1);
                }
            }
        }
    }

    /// Exempts `runs`, and counts them apart, if they had left the gateway by `deadline`.
    fn exempt_audio_sent_by<'r>(
        &mut self,
        deadline: Timestamp,
        runs: impl Iterator<Item = &'r HeardRun> + Clone,
    ) -> bool {
        let is_held = self.can_hold_runs(runs.clone())
            && runs.clone().all(|run| run.get_last_departure() <= deadline);
        if is_held {
            (self.findings.excused).add(Exemption::FramesHeldInTransit, count_frames(runs).into());
        }
        is_held
    }

    /// A carrier delivers a fixed prompt without its epoch. Returns the newest epoch in which the
    /// prompt of `run` had started, unless a takeover can have lost the record of a newer one.
    fn find_prompt_epoch(&self, run: &HeardRun, offsets: &ClockOffsets) -> Option<Epoch> {
        let is_after_run = |record: &Record| {
            (self.map_record_time(record, offsets))
                .is_some_and(|time| time > run.last_arrival + FRAME_DURATION)
        };
        // A term has lost no record that precedes one of its logged records.
        let records = &self.log.records;
        let next_index = records.iter().rposition(|record| !is_after_run(record))? + 1;
        (records.iter().take(next_index + 1).rev())
            .take_while(|record| !matches!(record.kind, Some(Kind::TermStarted(_))))
            .find_map(|record| {
                let Some(Kind::SegmentStarted(segment)) = &record.kind else {
                    return None;
                };
                let mut words = segment.text.split_whitespace();
                (segment.is_fixed_prompt
                    && words.nth(run.first.word_index.into()) == Some(run.first.text.as_str())
                    && !is_after_run(record))
                .then_some(segment.epoch)
            })
    }

    /// Speech cancels the audio that is playing, whatever time the log gives or omits for that.
    pub(super) fn check_barge_ins(&mut self, log_indexes: &LogIndexes, offsets: &ClockOffsets) {
        let observation = self.observation;
        let speech_frames: Vec<u32> = (observation.spoken_words.iter())
            .filter(|word| word.kind != WordKind::Backchannel)
            .flat_map(|word| word.frames.clone())
            .filter(|frame| log_indexes.get(*frame).is_some())
            .collect();
        for frames in speech_frames.chunk_by(|previous, next| previous + 1 == *next) {
            let Some(&[first_frame, .., last_frame]) = frames.get(MAX_BARGE_IN_FRAMES..) else {
                continue;
            };
            let deadline = observation.get_delivery_time(first_frame) + MAX_STALE_TIME;
            let list_runs_at = |time: Timestamp| {
                (observation.heard_runs.iter()).filter(move |run| {
                    run.get_min_last_arrival() > time && run.first_arrival < time
                })
            };
            let runs = list_runs_at(deadline);
            let Some(run) = runs.clone().next() else {
                continue;
            };
            if deadline >= observation.get_delivery_time(last_frame)
                || self.exempt_audio_held_by_gateway(runs.clone())
                || self.exempt_audio_sent_by(deadline, runs)
            {
                continue;
            }
            let hold = self.measure_uplink_hold(
                frames[0]..first_frame + 1,
                deadline,
                log_indexes,
                offsets,
            );
            if list_runs_at(deadline + hold).next().is_none() {
                (self.findings.excused).add(Exemption::SpeechHeldInTransit, 1);
                continue;
            }
            let explanation = format!(
                "{} played on after {MAX_BARGE_IN_FRAMES} frames of speech from frame {}",
                self.describe_run(run),
                frames[0]
            );
            self.report_violations_at(deadline, (StaleAudio, 1), explanation, None);
        }
    }

    /// Returns whether a `TermStarted` record echoes the clock of the client's resume. Without a
    /// client it repeats the last logged clock, which says nothing about the time of the takeover.
    fn echoes_resume(&self, record: &Record, previous_clock_us: u64) -> bool {
        let frames = &self.log.frames;
        let clock = Timestamp::from_micros(record.client_clock_us);
        record.client_clock_us > previous_clock_us
            && (1..frames.len()).contains(&record.frame_count)
            && frames.get_leg(record.frame_count - 1) == frames.get_leg(record.frame_count)
            && clock > frames.get_arrival(record.frame_count - 1).clock + FRAME_DURATION
    }

    pub(super) fn describe_run(&self, run: &HeardRun) -> String {
        let frame = &run.first;
        let source = if frame.is_fixed_prompt {
            "a fixed prompt".to_owned()
        } else {
            format!(
                "turn {} step {} in epoch {}.{}",
                frame.turn, frame.step, frame.term, frame.attempt
            )
        };
        let envelope = run.envelope.map_or(String::new(), |(epoch, index)| {
            format!(", sent as index {index} of epoch {epoch}")
        });
        format!(
            "[{:?}, word {} of {source}, frames {}..{} of {}{envelope}, at {}]",
            frame.text,
            frame.word_index,
            frame.position,
            u32::from(frame.position) + run.frame_count,
            frame.frame_count,
            self.observation.format_time(run.first_arrival)
        )
    }
}

/// Returns whether `run` starts before the end of `previous`, in the same epoch of the same reply.
fn is_repeat(previous: &HeardRun, run: &HeardRun) -> bool {
    let get_reply = |run: &HeardRun| {
        (!run.first.is_fixed_prompt).then_some((run.get_epoch(), run.first.turn, run.first.step))
    };
    let previous_end = u32::from(previous.first.position) + previous.frame_count;
    get_reply(run).is_some()
        && get_reply(run) == get_reply(previous)
        && (run.first.word_index, run.first.position.into())
            < (previous.first.word_index, previous_end)
}

/// Checks that `run` may follow `previous`. `previous_reply` is the last run that was no prompt.
fn find_discontinuity(
    previous: Option<&HeardRun>,
    previous_reply: Option<&HeardRun>,
    run: &HeardRun,
) -> Option<&'static str> {
    if let Some((epoch, index)) = run.envelope {
        let expected = previous.and_then(HeardRun::get_next_envelope);
        let starts_epoch =
            index == 0 && expected.is_none_or(|(previous_epoch, _)| previous_epoch < epoch);
        if run.envelope != expected && !starts_epoch {
            return Some("the frame index is not the next one");
        }
    }
    if previous.is_some_and(|previous| previous.is_continued_by(&run.first)) {
        return None;
    }
    if run.first.position != 0 {
        return Some("a word does not start at its first frame");
    }
    let has_same_epoch =
        |other: &&HeardRun| run.get_epoch().is_some() && other.get_epoch() == run.get_epoch();
    if previous
        .filter(has_same_epoch)
        .is_some_and(|previous| !previous.ends_word())
    {
        return Some("the previous word of the epoch is incomplete");
    }
    // A new epoch may resume a reply at any word.
    let previous = &previous_reply
        .filter(has_same_epoch)
        .filter(|_| !run.first.is_fixed_prompt)?
        .first;
    let (step, previous_step) = (
        (run.first.turn, run.first.step),
        (previous.turn, previous.step),
    );
    let continues_reply = step == previous_step && run.first.word_index == previous.word_index + 1;
    let starts_reply = step > previous_step && run.first.word_index == 0;
    (!continues_reply && !starts_reply).then_some("the word is not the next one of the epoch")
}
