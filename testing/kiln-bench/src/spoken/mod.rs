//! Plays a claims call in real speech.
//!
//! The caller times the agent by its audio. Once that stops, the caller takes the agent's words from
//! the call's log, so that no second recognizer adds its errors and its load.

mod caller;
mod speech;
mod turn;

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_audio::g711::{decode_ulaw, encode_ulaw};
use kiln_audio::vad::is_speech;
use kiln_claims::api::{LedgerEntry, LedgerFilter};
use kiln_cluster::Cluster;
use kiln_log::LogReader;
use kiln_protocol::record::{Record, record::Kind};
use kiln_protocol::{Audio, CallId, FRAME_DURATION, Message, Timestamp};

use self::caller::Dialogue;
pub use self::caller::{Caller, TurnKind};
pub use self::speech::{SPEECH_AMPLITUDE, Speech, normalize_audio};
pub use self::turn::{Clause, SpokenTurn};
use crate::Shard;
use crate::random::convert_ms;
use crate::script::ScriptListener;
use crate::script::player::{CALL, RecordingTransport};
use crate::target::{TransportKind, find_endpoints, open_log_reader, search_ledger};
use crate::timeline::{CallEvent, EndReason};
use crate::transport::rtcp::Reception;
use crate::transport::{Disconnection, Endpoints, Transport, TransportEventKind};
use crate::workload::DEFAULT_RTCP_INTERVAL_MS;

/// The agent's silence after which the caller answers.
const RESPONSE_DELAY: Duration = Duration::from_millis(800);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CALL_DURATION: Duration = Duration::from_secs(130);
/// 120 ms.
const ECHO_DELAY_SAMPLES: usize = 960;

/// Returns each clause and prompt of a call that has started to play.
pub type ClauseReader = Arc<dyn Fn(CallId) -> Result<Vec<Clause>> + Send + Sync>;

/// The result of [`play_spoken_call`].
pub struct SpokenCall {
    /// The id that the platform assigned.
    pub call_id: CallId,
    /// The caller's turns, except one that the limit on the call's duration interrupted.
    pub turns: Vec<SpokenTurn>,
    /// The μ-law samples of the caller and of the agent.
    pub channels: [Vec<u8>; 2],
}

fn read_clauses(reader: &LogReader, call_id: CallId) -> Result<Vec<Clause>> {
    let log = reader.read_call(call_id)?.context("the call has no log")?;
    let mut clauses = Vec::new();
    for record in &log.records {
        if let Some(Kind::SegmentStarted(segment)) = Record::decode(record.body.as_ref())?.kind {
            clauses.push(Clause {
                duration: FRAME_DURATION * segment.word_frame_counts.iter().sum::<u32>(),
                text: segment.text,
            });
        }
    }
    Ok(clauses)
}

struct Player<'a, Listener> {
    caller: Caller,
    dialogue: Dialogue,
    transport: RecordingTransport<'a>,
    listener: &'a mut Listener,
    reader: ClauseReader,
    call_id: CallId,
    start: Timestamp,
    /// The current turn, and the number of its samples that have been sent.
    speech: Speech,
    sent_sample_count: usize,
    turns: Vec<SpokenTurn>,
    /// The end of the speech so far in a turn that has no reply yet.
    turn_end: Option<Timestamp>,
    agent_speech_end: Timestamp,
    /// The start of the agent's speech whose words have not been read yet.
    agent_speech_start: Option<Timestamp>,
    /// Reads on another thread, so that no frame is late. It has the start of the speech.
    log_read: Option<(Timestamp, JoinHandle<Result<Vec<Clause>>>)>,
    heard_clause_count: usize,
    answered_clause_count: usize,
}

impl<Listener: ScriptListener> Player<'_, Listener> {
    fn report_event(&mut self, time: Timestamp, event: CallEvent) {
        self.listener.handle_event(time - self.start, &event);
    }

    fn is_speaking(&self) -> bool {
        self.sent_sample_count < self.speech.samples.len()
    }

    fn run_call(&mut self) -> Result<EndReason> {
        let (mut next_frame_at, mut next_report_at) = (self.start, self.start);
        loop {
            while let Some(event) = self.transport.poll_event() {
                match event.kind {
                    TransportEventKind::AgentFrame { audio, .. } if is_speech(&audio) => {
                        self.handle_agent_speech(event.time)
                    }
                    // A pause inside a clause is not digital silence.
                    TransportEventKind::AgentFrame { audio, .. }
                        if audio != kiln_audio::SILENT_FRAME =>
                    {
                        self.agent_speech_end = event.time
                    }
                    TransportEventKind::AgentDisconnected(_) => return Ok(EndReason::Completed),
                    TransportEventKind::Released(_) => return Ok(EndReason::Dropped),
                    _ => {}
                }
            }
            let now = self.transport.read_clock();
            let is_silent = now - self.agent_speech_end > SILENCE_TIMEOUT;
            if is_silent || now - self.start > MAX_CALL_DURATION {
                self.transport.disconnect(CALL, Disconnection::HangUp);
                return Ok(if is_silent {
                    EndReason::SilenceTimeout
                } else {
                    EndReason::HungUp
                });
            }
            self.advance_dialogue(now)?;
            while next_frame_at <= now {
                if self.is_speaking() {
                    if let Some(key) = self.speech.find_key(self.sent_sample_count) {
                        self.transport.press_key(CALL, key);
                    }
                    self.turn_end = self.turn_end.and(Some(next_frame_at));
                    // After a cut-off, the caller waits for the reply to the whole turn.
                    self.agent_speech_start = None;
                }
                let frame = self.mix_frame();
                self.transport.send_frame(now, CALL, Some(&frame));
                if next_report_at <= next_frame_at {
                    let reception = Reception {
                        report_time: now,
                        pending_time: now,
                        lost_times: Vec::new(),
                    };
                    self.transport.send_report(CALL, &reception);
                    next_report_at += convert_ms(DEFAULT_RTCP_INTERVAL_MS);
                }
                next_frame_at += FRAME_DURATION;
            }
            self.transport.inner.exchange_io(next_frame_at)?;
        }
    }

    fn handle_agent_speech(&mut self, time: Timestamp) {
        self.agent_speech_end = time;
        self.agent_speech_start.get_or_insert(time);
        let is_speaking = self.is_speaking();
        let Some(turn) = self.turns.last_mut() else {
            return;
        };
        turn.add_agent_speech(time, self.turn_end.filter(|_| !is_speaking));
        match self.turn_end.take() {
            Some(_) if is_speaking => {
                turn.is_cut_off = true;
                self.report_event(time, CallEvent::CutOff)
            }
            Some(end) => self.report_event(time, CallEvent::ReplyStarted(time - end)),
            None => {}
        }
    }

    fn advance_dialogue(&mut self, now: Timestamp) -> Result<()> {
        if self.is_speaking() || now < self.agent_speech_end + RESPONSE_DELAY {
            return Ok(());
        }
        if let Some(start) = self.agent_speech_start.take() {
            let (reader, call_id) = (self.reader.clone(), self.call_id);
            self.log_read = Some((start, std::thread::spawn(move || reader(call_id))));
        }
        let Some((start, thread)) = self.log_read.take_if(|(_, thread)| thread.is_finished())
        else {
            return Ok(());
        };
        let clauses = thread.join().expect("the reader does not panic")?;
        let join_clauses = |start: usize| {
            Vec::from_iter(clauses[start..].iter().map(|clause| &*clause.text)).join(" ")
        };
        let text = join_clauses(std::mem::replace(
            &mut self.heard_clause_count,
            clauses.len(),
        ));
        let duration = self.agent_speech_end - start;
        self.report_event(
            start,
            CallEvent::AgentSpoke {
                text,
                duration,
                reply: None,
            },
        );
        if let Some(turn) = self.turns.last_mut() {
            turn.measure_answer(&clauses[self.answered_clause_count..]);
        }
        let reply = join_clauses(self.answered_clause_count);
        if let Some((kind, speech)) = self.dialogue.choose_turn(&mut self.caller, &reply)? {
            self.answered_clause_count = clauses.len();
            self.report_event(now, CallEvent::TurnStarted(speech.text.clone()));
            self.turns.push(SpokenTurn::new(kind, speech.is_keypad));
            (self.speech, self.sent_sample_count, self.turn_end) = (speech, 0, Some(now));
        }
        Ok(())
    }

    fn mix_frame(&mut self) -> Audio {
        let [sent_samples, agent_samples] = &self.transport.channels;
        let Caller {
            noise, echo_gain, ..
        } = &self.caller;
        let speech = self.speech.samples.get(self.sent_sample_count..);
        self.sent_sample_count += kiln_audio::FRAME_BYTES;
        std::array::from_fn(|offset| {
            let index = sent_samples.len() + offset;
            let echo = index
                .checked_sub(ECHO_DELAY_SAMPLES)
                .and_then(|index| agent_samples.get(index));
            let sample = speech.and_then(|speech| speech.get(offset)).unwrap_or(&0.0)
                + index
                    .checked_rem(noise.len())
                    .map_or(0.0, |index| noise[index])
                + echo.map_or(0.0, |code| f32::from(decode_ulaw(*code)) * echo_gain);
            encode_ulaw(sample as i16)
        })
    }
}

/// Places `caller`'s call on `cluster`. Returns it and its requests to the claims system.
pub fn play_cluster_call(
    cluster: &Cluster,
    transport: TransportKind,
    caller: Caller,
    listener: &mut impl ScriptListener,
) -> Result<(SpokenCall, Vec<LedgerEntry>)> {
    let log_reader = open_log_reader(cluster)?;
    let reader = Arc::new(move |call_id| read_clauses(&log_reader, call_id));
    let endpoints = find_endpoints(cluster, transport, Shard::ALL)?;
    let call = play_spoken_call(&endpoints, reader, caller, listener)?;
    let filter = LedgerFilter {
        call_ids: vec![call.call_id.to_string()],
        caller_numbers: Vec::new(),
    };
    Ok((call, search_ledger(cluster, &filter)?))
}

/// Places `caller`'s call and returns when it is released.
pub fn play_spoken_call(
    endpoints: &Endpoints,
    reader: ClauseReader,
    caller: Caller,
    listener: &mut impl ScriptListener,
) -> Result<SpokenCall> {
    let mut transport = endpoints.connect()?;
    let (transport, call_id, start) =
        RecordingTransport::place_call(transport.as_mut(), &caller.caller_number, caller.zone)?;
    listener.handle_answer(call_id, start);
    let mut player = Player {
        caller,
        dialogue: Dialogue::default(),
        transport,
        listener,
        reader,
        call_id,
        start,
        speech: Speech::default(),
        sent_sample_count: 0,
        turns: Vec::new(),
        turn_end: None,
        agent_speech_end: start,
        agent_speech_start: None,
        log_read: None,
        heard_clause_count: 0,
        answered_clause_count: 0,
    };
    let reason = player.run_call()?;
    player.report_event(player.transport.read_clock(), CallEvent::Ended(reason));
    while !player.transport.is_released {
        player.transport.wait_for_event()?;
    }
    if let Some(turn) = player.turns.last_mut() {
        turn.measure_answer(&(player.reader)(call_id)?[player.answered_clause_count..]);
    }
    (player.turns).pop_if(|turn| reason == EndReason::HungUp && turn.answer_delay.is_none());
    Ok(SpokenCall {
        call_id,
        turns: player.turns,
        channels: player.transport.channels,
    })
}
