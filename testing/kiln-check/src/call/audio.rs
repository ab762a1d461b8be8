//! `audio_disorder` and `stale_audio`: the order and the timing of the agent's frames.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::Exemption;
use crate::findings::ViolationKey::{AudioDisorder, StaleAudio};
use crate::observation::{HeardRun, Transport, WordKind};

const MAX_STALE_TIME: Duration = Duration::from_millis(100);
/// By this much continuous speech, any voice detector has reported a barge-in.
const MAX_BARGE_IN_FRAMES: usize = 25;

/// For each leg, the microseconds to add to its client's clock to get the caller's.
type ClockOffsets = BTreeMap<u16, i64>;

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
                self.report_violation(
                    AudioDisorder,
                    format!(
                        "{problem}: {} follows {predecessor}",
                        self.describe_run(run)
                    ),
                );
            }
            newest_epoch = newest_epoch.max(run.get_epoch());
            previous = Some(run);
            if !run.first.is_fixed_prompt {
                previous_reply = Some(run);
            }
        }
    }

    pub(super) fn check_stale_audio(&mut self, log_indexes: &LogIndexes) {
        let offsets = self.estimate_clock_offsets(log_indexes);
        // Each entry cancels every epoch below it. The log orders them by epoch.
        let mut cancellations: Vec<(Epoch, Timestamp)> = Vec::new();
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
                let time = self.map_record_time(record, &offsets);
                self.findings.checked.cancellations += u64::from(time.is_some());
                cancellations.push((new_epoch, time.unwrap_or(Timestamp::MAX)));
            }
        }

        let mut stale_runs: BTreeMap<usize, Vec<&HeardRun>> = BTreeMap::new();
        for run in &self.observation.heard_runs {
            let Some(epoch) = run
                .get_epoch()
                .or_else(|| self.find_prompt_epoch(run, &offsets))
            else {
                continue;
            };
            let index = cancellations.partition_point(|(new_epoch, ..)| *new_epoch <= epoch);
            if let Some((_, cancelled_at)) = cancellations.get(index)
                && run.last_arrival - *cancelled_at > MAX_STALE_TIME
            {
                stale_runs.entry(index).or_default().push(run);
            }
        }
        for (index, runs) in stale_runs {
            let (new_epoch, cancelled_at) = cancellations[index];
            if let Some(last) = runs.last()
                && !self.exempt_audio_held_by_gateway(runs.iter().copied())
            {
                let explanation = format!(
                    "{} ended {} ms after the change to epoch {new_epoch} at {}",
                    self.describe_run(last),
                    (last.last_arrival - cancelled_at).as_millis(),
                    self.observation.format_time(cancelled_at)
                );
                if last.get_min_last_arrival() - cancelled_at > MAX_STALE_TIME {
                    self.report_violation(StaleAudio, explanation);
                } else {
                    self.findings
                        .excused
                        .add(Exemption::InconclusiveStaleAudio, 1);
                }
            }
        }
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
    pub(super) fn check_barge_ins(&mut self, log_indexes: &LogIndexes) {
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
            let period = observation.get_delivery_time(first_frame) + MAX_STALE_TIME
                ..observation.get_delivery_time(last_frame);
            let runs = observation.heard_runs.iter().filter(|run| {
                run.get_min_last_arrival() > period.start && run.first_arrival < period.start
            });
            if let Some(run) = runs.clone().next().filter(|_| !period.is_empty())
                && !self.exempt_audio_held_by_gateway(runs)
            {
                let explanation = format!(
                    "{} played on after {MAX_BARGE_IN_FRAMES} frames of speech from frame {}",
                    self.describe_run(run),
                    frames[0]
                );
                self.report_violation(StaleAudio, explanation);
            }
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

    /// Iterates over the logged frames: each one's leg, and its delivery time less the client's clock.
    pub(super) fn iter_clock_differences(
        &self,
        log_indexes: &LogIndexes,
    ) -> impl Iterator<Item = (u16, i64)> {
        (0..self.observation.digests.len() as u32).filter_map(|frame| {
            let arrival = self.log.frames.get_arrival(log_indexes.get(frame)?);
            let delivered_at_us = self.observation.get_delivery_time(frame).as_micros();
            Some((
                arrival.leg,
                delivered_at_us.wrapping_sub(arrival.clock.as_micros()) as i64,
            ))
        })
    }

    /// A gateway stamps a frame no earlier than its delivery, so the largest difference is the best
    /// estimate, and it never maps a cancellation to a later time than the true one.
    pub(super) fn estimate_clock_offsets(&self, log_indexes: &LogIndexes) -> ClockOffsets {
        let mut offsets = ClockOffsets::new();
        if self.observation.transport == Transport::Carrier {
            for (leg, offset) in self.iter_clock_differences(log_indexes) {
                let best_offset = offsets.entry(leg).or_insert(offset);
                *best_offset = offset.max(*best_offset);
            }
        }
        offsets
    }

    /// Returns the time of `record` on the caller's clock, if a logged frame relates the two clocks.
    fn map_record_time(&self, record: &Record, offsets: &ClockOffsets) -> Option<Timestamp> {
        if self.observation.transport == Transport::Ingest {
            return Some(Timestamp::from_micros(record.client_clock_us));
        }
        // Around a change of leg, the record's clock is that of the frame that is nearest in value.
        let frames = &self.log.frames;
        let neighbour = (frames.samples.iter().map(|sample| sample.index))
            .take_while(|index| *index < record.frame_count)
            .chain((record.frame_count.saturating_sub(1)..frames.len()).take(2))
            .map(|index| frames.get_arrival(index))
            .min_by_key(|arrival| arrival.clock.as_micros().abs_diff(record.client_clock_us))?;
        let offset = *offsets.get(&neighbour.leg)?;
        Some(Timestamp::from_micros(
            record.client_clock_us.saturating_add_signed(offset),
        ))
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
