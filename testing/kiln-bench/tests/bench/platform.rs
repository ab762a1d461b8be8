//! A mock platform with a plain silence timer, so that every figure is known in advance.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiln_bench::metrics::Metrics;
use kiln_bench::transport::{
    CallKey, Disconnection, Transport, TransportEvent, TransportEventKind,
};
use kiln_bench::{
    FinishedCall, Generator, GeneratorOutput, GeneratorSettings, Schedule, Shard, Workload,
};
use kiln_claims::{Intent, classify_utterance};
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, decode_word};
use kiln_models::{LogNormal, Profile};
use kiln_protocol::{Audio, CallId, Timestamp};

const WORD_FRAMES: u8 = 15;
const ACKNOWLEDGEMENT: &str = "One moment please.";
/// Length of the acknowledgement on a tool turn.
pub const ACKNOWLEDGEMENT_MS: f64 = 900.0;

/// All lengths are in frames.
#[derive(Clone, Default)]
pub struct Behavior {
    /// Silence after which the agent responds.
    pub reply_frames: u32,
    /// Speech after which the agent stops.
    pub yield_frames: u32,
    /// Silence between an acknowledgement and the result.
    pub tool_frames: usize,
    /// Gap after the first word of each reply.
    pub gap_frames: usize,
    pub acknowledgement_lag_frames: u32,
    /// A two-word fixed prompt precedes each reply.
    pub has_filler: bool,
    pub refuses_calls: bool,
    pub invites_key: bool,
}

#[derive(Default)]
struct Call {
    frame_count: u32,
    silent_frames: u32,
    speech_frames: u32,
    transcript: String,
    turn: u32,
    playout: VecDeque<Option<AgentWordFrame>>,
}

impl Call {
    /// Queues one segment. `step` is `None` for a fixed prompt.
    fn queue_speech(&mut self, text: &str, step: Option<u32>, gap_frames: usize) {
        for (word_index, word) in (0..).zip(text.split(' ')) {
            self.playout.extend((0..WORD_FRAMES).map(|position| {
                Some(AgentWordFrame {
                    text: word.into(),
                    word_index,
                    position,
                    frame_count: WORD_FRAMES,
                    frame_index: u32::from(word_index) * u32::from(WORD_FRAMES)
                        + u32::from(position),
                    is_fixed_prompt: step.is_none(),
                    turn: step.map_or(0, |_| self.turn),
                    step: step.unwrap_or(0),
                    ..Default::default()
                })
            }));
            self.playout.extend(std::iter::repeat_n(
                None,
                if word_index == 0 { gap_frames } else { 0 },
            ));
        }
    }

    fn queue_reply(&mut self, behavior: &Behavior) {
        self.turn += 1;
        if behavior.has_filler {
            self.queue_speech("One moment.", None, 0);
        }
        let result = match classify_utterance(&std::mem::take(&mut self.transcript)) {
            Intent::Payout if behavior.invites_key => {
                "Our offer is 900 pounds. To approve, press 1."
            }
            Intent::Payout => "Our offer is 900 pounds. Do you approve?",
            Intent::Approve => "900 pounds has been paid. Anything else?",
            Intent::Goodbye => {
                return self.queue_speech("Thank you. Goodbye.", Some(0), behavior.gap_frames);
            }
            _ => {
                return self.queue_speech(
                    "I have noted that. Is there anything else?",
                    Some(0),
                    behavior.gap_frames,
                );
            }
        };
        self.queue_speech(ACKNOWLEDGEMENT, Some(0), behavior.gap_frames);
        self.playout
            .extend(std::iter::repeat_n(None, behavior.tool_frames));
        self.queue_speech(result, Some(1), 0);
    }
}

struct Platform {
    behavior: Behavior,
    now: Timestamp,
    calls: BTreeMap<usize, Call>,
    events: VecDeque<TransportEvent>,
    encoder: ScriptEncoder,
    dials: Vec<Dial>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dial {
    pub time: Duration,
    pub caller_number: String,
    pub zone: u32,
}

impl Platform {
    fn push_event(&mut self, call: CallKey, kind: TransportEventKind) {
        self.events.push_back(TransportEvent {
            call,
            time: self.now,
            kind,
        });
    }
}

impl Transport for Platform {
    fn read_clock(&self) -> Timestamp {
        self.now
    }

    fn has_acknowledgements(&self) -> bool {
        true
    }

    fn dial(&mut self, key: CallKey, caller_number: &str, zone: u32) {
        self.dials.push(Dial {
            time: self.now - Timestamp::ZERO,
            caller_number: caller_number.to_owned(),
            zone,
        });
        if self.behavior.refuses_calls {
            return self.push_event(key, TransportEventKind::Released("refused".to_owned()));
        }
        let mut call = Call::default();
        call.queue_speech("What is your policy number?", None, 0);
        self.calls.insert(key.0, call);
        self.push_event(
            key,
            TransportEventKind::Answered(CallId::new(0, 0, self.dials.len() as u64)),
        );
    }

    /// Each caller frame clocks out one agent frame.
    fn send_frame(&mut self, _now: Timestamp, key: CallKey, audio: Option<&Audio>) -> bool {
        let call = self.calls.get_mut(&key.0).unwrap();
        call.frame_count += 1;
        if let Some(ScriptFrame::Caller(word)) = audio.and_then(decode_word) {
            (call.silent_frames, call.speech_frames) = (0, call.speech_frames + 1);
            if word.position == 0 {
                call.transcript += &format!("{} ", word.text);
            }
            if call.speech_frames > self.behavior.yield_frames {
                call.playout.clear();
            }
        } else {
            (call.silent_frames, call.speech_frames) = (call.silent_frames + 1, 0);
            if call.silent_frames == self.behavior.reply_frames
                && classify_utterance(&call.transcript.replace("mm-hmm", "").replace("uh-huh", ""))
                    != Intent::Unrecognized
            {
                call.queue_reply(&self.behavior);
            }
        }
        let acknowledged_count = call
            .frame_count
            .saturating_sub(self.behavior.acknowledgement_lag_frames);
        if let Some(word) = call.playout.pop_front().flatten() {
            let audio = self.encoder.encode_frame(&ScriptFrame::Agent(word));
            self.push_event(
                key,
                TransportEventKind::AgentFrame {
                    audio,
                    position: None,
                },
            );
        }
        self.push_event(key, TransportEventKind::Acknowledged(acknowledged_count));
        true
    }

    fn press_key(&mut self, call: CallKey, key: u8) {
        assert_eq!(key, b'1');
        let call = self.calls.get_mut(&call.0).unwrap();
        (call.transcript, call.silent_frames) = ("yes".to_owned(), 0);
    }

    fn disconnect(&mut self, key: CallKey, _disconnection: Disconnection) {
        self.calls.remove(&key.0);
        self.push_event(key, TransportEventKind::Released("closed".to_owned()));
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        self.events.pop_front()
    }
}

pub struct Outcome {
    pub metrics: Metrics,
    pub calls: Vec<FinishedCall>,
    pub dials: Vec<Dial>,
}

pub fn play_workload(workload: &Workload, rated_calls: u32, behavior: Behavior) -> Outcome {
    play_shard(workload, rated_calls, behavior, Shard::ALL)
}

pub fn play_shard(
    workload: &Workload,
    rated_calls: u32,
    behavior: Behavior,
    shard: Shard,
) -> Outcome {
    let mut generator = Generator::new(&GeneratorSettings {
        workload: workload.clone(),
        schedule: Schedule::new(workload, rated_calls, 1.0),
        scores: Profile::reference().end_of_turn_score,
        start: Timestamp::ZERO,
        shard,
        number_prefix: 0,
    });
    let mut platform = Platform {
        behavior,
        now: Timestamp::ZERO,
        calls: BTreeMap::new(),
        events: VecDeque::new(),
        encoder: ScriptEncoder::new(1),
        dials: Vec::new(),
    };
    let mut calls = Vec::new();
    while !generator.is_finished() {
        if platform.events.is_empty() {
            platform.now = generator.get_deadline();
        }
        generator.advance(&mut platform);
        while let Some(output) = generator.poll_output() {
            if let GeneratorOutput::Finished(call) = output {
                calls.push(*call);
            }
        }
    }
    Outcome {
        metrics: generator.get_metrics().clone(),
        calls,
        dials: platform.dials,
    }
}

/// Returns `peak` with ideal lines and callers who never pause, interrupt or hang up early.
pub fn build_fluent_workload() -> Workload {
    let mut workload = Workload::get_stock("peak").unwrap();
    let zero = LogNormal::new(0.0, 0.0).unwrap();
    for trunk in workload.trunks.values_mut() {
        (
            trunk.jitter_ms,
            trunk.loss_probability,
            trunk.noise_bursts_per_min,
        ) = (zero, 0.0, 0.0);
    }
    for caller_type in workload.caller_types.values_mut() {
        caller_type.digit_pause_ms = zero;
        caller_type.pause_probability = 0.0;
        caller_type.self_correction_probability = 0.0;
        caller_type.barge_in_probability = 0.0;
        caller_type.backchannel_probability = 0.0;
        caller_type.hang_up_probability = 0.0;
    }
    workload
}

#[track_caller]
pub fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}
