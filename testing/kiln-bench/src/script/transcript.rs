//! Prints a scripted call as it happens, optionally with the records of its log.

use std::io::{IsTerminal, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use kiln_log::LogReader;
use kiln_net::read_clock;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{EpochCause, Record, StepCommitted};
use kiln_protocol::{CallId, Message, Timestamp};

use super::ScriptListener;
use crate::FRAME_DURATION;
use crate::timeline::{CallEvent, EndReason};

const LOG_POLL_INTERVAL: Duration = Duration::from_millis(50);

enum Update {
    Answered(CallId, Timestamp),
    Event(Duration, CallEvent),
}

/// Writes to standard output from its own thread, so that a slow terminal delays no frame.
pub struct LiveTranscript {
    updates: mpsc::Sender<Update>,
    printer: JoinHandle<()>,
}

impl LiveTranscript {
    /// Starts a transcript. With a `reader`, it also follows the call's log.
    pub fn new(caller_name: &str, reader: Option<LogReader>) -> Self {
        let (updates, receiver) = mpsc::channel();
        let mut printer = Printer {
            caller_name: caller_name.to_owned(),
            reader,
            call: None,
            record_count: 0,
        };
        Self {
            updates,
            printer: std::thread::spawn(move || printer.run(&receiver)),
        }
    }

    /// Waits until everything is printed.
    pub fn finish(self) {
        drop(self.updates);
        self.printer.join().expect("the printer does not panic");
    }
}

impl ScriptListener for LiveTranscript {
    fn handle_answer(&mut self, call_id: CallId, start: Timestamp) {
        let _ = self.updates.send(Update::Answered(call_id, start));
    }

    fn handle_event(&mut self, time: Duration, event: &CallEvent) {
        let _ = self.updates.send(Update::Event(time, event.clone()));
    }
}

struct Printer {
    caller_name: String,
    reader: Option<LogReader>,
    call: Option<(CallId, Timestamp)>,
    /// Log records printed so far.
    record_count: usize,
}

impl Printer {
    fn run(&mut self, updates: &mpsc::Receiver<Update>) {
        loop {
            let update = updates.recv_timeout(LOG_POLL_INTERVAL);
            // Records come first, because a reply's commit precedes its audio.
            self.print_records();
            match update {
                Ok(Update::Answered(call_id, start)) => {
                    self.call = Some((call_id, start));
                    print_line(Duration::ZERO, None, &format!("call {call_id}"));
                }
                Ok(Update::Event(time, event)) => self.print_event(time, &event),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn print_event(&self, time: Duration, event: &CallEvent) {
        let note = match event {
            CallEvent::TurnStarted(text) => return print_line(time, Some(&self.caller_name), text),
            CallEvent::AgentSpoke { text, .. } if !text.is_empty() => {
                return print_line(time, Some("Agent"), text);
            }
            CallEvent::ReplyStarted(delay) => format!("voice-to-voice {} ms", delay.as_millis()),
            CallEvent::AgentYielded(delay) => format!(
                "barge-in: the agent was silent after {} ms",
                delay.as_millis()
            ),
            CallEvent::CutOff => "the agent started inside a sentence".to_owned(),
            CallEvent::EarlyStart => "the agent started before the turn was over".to_owned(),
            CallEvent::Resumed => "the call moved to another node".to_owned(),
            CallEvent::Ended(EndReason::SilenceTimeout) => {
                "the caller hung up after dead air".to_owned()
            }
            CallEvent::Ended(EndReason::Dropped) => {
                "the platform ended or transferred the call".to_owned()
            }
            CallEvent::Ended(_) => "the call ended".to_owned(),
            _ => return,
        };
        print_line(time, None, &note);
    }

    fn print_records(&mut self) {
        let (Some(reader), Some((call_id, start))) = (&self.reader, self.call) else {
            return;
        };
        // After a failed read, the next poll prints the same records.
        let Ok(Some(log)) = reader.read_call(call_id) else {
            return;
        };
        for logged in log.records.iter().skip(self.record_count) {
            self.record_count += 1;
            if let Some(note) = Record::decode(logged.body.as_ref())
                .ok()
                .and_then(describe_record)
            {
                print_line(
                    (FRAME_DURATION * logged.frame_count).min(read_clock() - start),
                    None,
                    &note,
                );
            }
        }
    }
}

fn describe_record(record: Record) -> Option<String> {
    Some(match record.kind? {
        Kind::EpochRaised(raised) => {
            let cause = match raised.cause() {
                EpochCause::Revision => "the transcript was revised",
                EpochCause::MoreSpeech => "the caller went on speaking",
                EpochCause::BargeIn => {
                    return Some(format!(
                        "epoch {}: the caller's words cancel the rest of the reply",
                        raised.epoch
                    ));
                }
                _ => return None,
            };
            format!(
                "epoch {}: {cause}, which cancels the speculation on partial {:?}",
                raised.epoch, raised.cancelled_transcript?
            )
        }
        Kind::StepCommitted(step) if step.step == 0 && step.turn > 0 => {
            describe_commit(&step, record.frame_count)
        }
        Kind::ActionReleased(_) => "the payout hold passed without an objection".to_owned(),
        Kind::ActionFinished(result) => {
            format!("action {} {:?}", result.tool, result.status()).to_lowercase()
        }
        Kind::TermStarted(term) if term.term > 1 => {
            format!("term {}: {} took over", term.term, term.controller)
        }
        _ => return None,
    })
}

fn describe_commit(step: &StepCommitted, frame_count: u32) -> String {
    let mut note = format!(
        "epoch {}: committed {:?}",
        step.epoch, step.input.transcript
    );
    if let Some(timing) = &step.timing {
        note += &format!(
            ", its reply begun {} ms earlier",
            (FRAME_DURATION * frame_count.saturating_sub(timing.started_frame)).as_millis()
        );
    }
    note
}

/// Prints a `speaker`'s words or, dimmed on a terminal, a note.
fn print_line(time: Duration, speaker: Option<&str>, text: &str) {
    let mut output = std::io::stdout().lock();
    let is_dimmed =
        speaker.is_none() && output.is_terminal() && std::env::var_os("NO_COLOR").is_none();
    let (style, reset) = if is_dimmed {
        ("\x1b[2m", "\x1b[0m")
    } else {
        ("", "")
    };
    // The call continues if standard output is closed.
    let _ = writeln!(
        output,
        "{style}{:6.2} s  {:<6} {text}{reset}",
        time.as_secs_f64(),
        speaker.unwrap_or("       ·")
    );
}
