//! Writes a call's timeline, as the caller experienced it, interleaved with its log records.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kiln_check::Violation;
use kiln_log::{CallLog, LogReader, ReadError};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{CallId, Message, Timestamp};

use crate::FRAME_DURATION;
use crate::report::Examples;
use crate::timeline::Timeline;

/// A record whose client clock is further than this from its frame's time has another machine's clock.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(30);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

type ReadResult = Result<Option<CallLog>, ReadError>;

pub(super) struct CallHistory {
    pub call_id: CallId,
    pub answer_time: Duration,
    pub timeline: Timeline,
}

pub(super) struct Dumper<'a> {
    pub reader: Arc<LogReader>,
    pub run_start: Timestamp,
    pub violations: &'a [Violation],
}

impl Dumper<'_> {
    /// Writes `KEY-CALL_ID.txt` into `directory` for each of `examples`.
    pub fn write_examples(
        &self,
        directory: &Path,
        examples: &Examples,
        histories: &[CallHistory],
    ) -> Result<()> {
        let logs = self.read_logs(examples.iter().map(|(_, call_id)| call_id).collect());
        for (key, call_id) in examples.iter() {
            if let Some(history) = histories.iter().find(|history| history.call_id == call_id) {
                let path = directory.join(format!("{key}-{call_id}.txt"));
                std::fs::write(&path, self.format_call(history, logs.get(&call_id))?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// Reads the logs concurrently, and returns the results that arrive within [`READ_TIMEOUT`].
    fn read_logs(&self, call_ids: BTreeSet<CallId>) -> BTreeMap<CallId, ReadResult> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let (sender, receiver) = mpsc::channel();
        for call_id in call_ids {
            let (reader, sender) = (Arc::clone(&self.reader), sender.clone());
            std::thread::spawn(move || drop(sender.send((call_id, reader.read_call(call_id)))));
        }
        drop(sender);
        let receive_result = || {
            receiver
                .recv_timeout(deadline.saturating_duration_since(Instant::now()))
                .ok()
        };
        std::iter::from_fn(receive_result).collect()
    }

    fn format_call(&self, history: &CallHistory, log: Option<&ReadResult>) -> Result<String> {
        let CallHistory {
            call_id,
            answer_time,
            timeline,
        } = history;
        let mut text = format!(
            "Call {call_id} was admitted {:.3} s into the run. Times count from its admission.\n",
            answer_time.as_secs_f64()
        );
        for violation in self
            .violations
            .iter()
            .filter(|violation| violation.call == call_id.to_string())
        {
            writeln!(text, "{}: {}", violation.key, violation.explanation)?;
            for line in violation.packet_trace.lines() {
                writeln!(text, "    {line}")?;
            }
        }
        let mut lines: Vec<_> = timeline
            .iter()
            .map(|(time, event)| {
                (
                    time.saturating_sub(*answer_time),
                    format!("caller      {event}"),
                )
            })
            .collect();
        match log {
            Some(Ok(Some(log))) => {
                for logged in &log.records {
                    let record = Record::decode(logged.body.as_ref())?;
                    lines.push((
                        self.get_record_time(&record, *answer_time),
                        format!("log {:<7} {}", logged.frame_count, format_record(record)),
                    ));
                }
            }
            None => writeln!(text, "Cannot read the log within {READ_TIMEOUT:?}.")?,
            Some(Ok(None)) => writeln!(text, "The call has no log.")?,
            Some(Err(error)) => writeln!(text, "Cannot read the log: {error}")?,
        }
        lines.sort_by_key(|(time, _)| *time);
        for (time, line) in lines {
            writeln!(text, "{:8.3} {line}", time.as_secs_f64())?;
        }
        Ok(text)
    }

    fn get_record_time(&self, record: &Record, answer_time: Duration) -> Duration {
        let frame_time = FRAME_DURATION * record.frame_count;
        let clock_time =
            Timestamp::from_micros(record.client_clock_us) - (self.run_start + answer_time);
        if !clock_time.is_zero() && clock_time.abs_diff(frame_time) < MAX_CLOCK_DIFFERENCE {
            clock_time
        } else {
            frame_time
        }
    }
}

fn format_record(record: Record) -> String {
    match record.kind {
        Some(Kind::UtteranceFinalized(utterance)) => {
            let words: Vec<_> = utterance
                .words
                .iter()
                .map(|word| word.text.as_str())
                .collect();
            format!(
                "final frames {}..{} backchannel={} {:?}",
                utterance.first_frame,
                utterance.end_frame,
                utterance.is_backchannel,
                words.join(" ")
            )
        }
        Some(Kind::StepCommitted(step)) => {
            let tools: Vec<_> = step
                .plan
                .actions
                .iter()
                .map(|action| &action.tool)
                .collect();
            format!(
                "commit epoch {} turn {} step {} {:?} -> {:?} {tools:?} {:?}",
                step.epoch, step.turn, step.step, step.input.transcript, step.reply, step.timing
            )
        }
        Some(Kind::EpochRaised(raised)) => format!(
            "epoch {} {:?} cancels {:?} {:?}",
            raised.epoch,
            raised.cause(),
            raised.cancelled_transcript(),
            raised.played
        ),
        Some(Kind::SegmentStarted(segment)) => format!(
            "segment epoch {} index {} {:?}",
            segment.epoch, segment.first_frame_index, segment.text
        ),
        Some(Kind::ActionFinished(result)) => format!(
            "action {} {:?} {:?}",
            result.tool,
            result.id,
            result.status()
        ),
        Some(Kind::CarrierState(state)) => format!("carrier state of {} bytes", state.len()),
        Some(Kind::LateFrames(late)) => format!(
            "{} late frames of source {} before index {}",
            late.frames.len() / size_of::<kiln_protocol::frame::CallerFrame>(),
            late.source,
            late.position
        ),
        Some(other) => format!("{other:?}"),
        None => "unknown record".to_owned(),
    }
}
