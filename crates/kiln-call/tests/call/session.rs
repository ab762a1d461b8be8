//! A scripted caller on a [`Host`], and queries about what happened.

use std::time::Duration;

use kiln_call::Settings;
use kiln_check::{CallObservation, FaultHistory, Findings, LoggedCall, Transport, WordKind};
use kiln_claims::api::{LedgerEntry, LedgerEvent, Operation};
use kiln_claims::system::Behavior;
use kiln_models::script::{CallerWordFrame, ScriptEncoder, ScriptFrame, WordText};
use kiln_models::{LogNormal, Probability, Profile};
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::{CloseReason, StepCommitted, record::Kind};
use kiln_protocol::worker::response;
use kiln_protocol::{CallId, FRAME_DURATION, Timestamp};

use crate::host::stages::{Stages, synthesize_prompts};
use crate::host::{CALLER_NUMBER, Delivery, Host};

const START_TIME: Timestamp = Timestamp::from_millis(100_000);
const WORD_FRAMES: u8 = 17;
pub const POLICY_NUMBER: &str = "four one five two six three seven eight nine zero";

/// Runs before each caller frame and returns the frame's flags.
type FrameHook = Box<dyn FnMut(&mut Host) -> u8>;
type BackgroundSource = Box<dyn FnMut(&Host) -> kiln_protocol::Audio>;

pub struct Session {
    pub host: Host,
    pub before_frame: FrameHook,
    /// Replaces the samples of silent frames.
    pub generate_background: Option<BackgroundSource>,
    /// Lowers the level of words by 12 dB for each step, from -1 to 2. Scripted audio survives that.
    pub attenuation_step_count: i8,
    pub observation: CallObservation,
    encoder: ScriptEncoder,
    skipped_time: Duration,
}

/// The reference profile with each latency fixed at its median.
pub fn build_constant_profile() -> Profile {
    let mut profile = Profile::reference();
    for latency in [
        &mut profile.asr.partial_delay_ms,
        &mut profile.asr.final_delay_ms,
        &mut profile.turn_detector.inference_ms,
        &mut profile.reasoning.first_token_ms,
        &mut profile.tts.first_audio_ms,
    ] {
        *latency = LogNormal::new(latency.p50(), latency.p50()).unwrap();
    }
    // Only the final transcript corrects a last word.
    profile.asr.revision_delay_ms = LogNormal::new(900.0, 900.0).unwrap();
    for probability in [
        &mut profile.asr.stall_probability,
        &mut profile.asr.missing_final_probability,
        &mut profile.reasoning.stall_probability,
        &mut profile.tts.stall_probability,
    ] {
        *probability = Probability::try_from(0.0).unwrap();
    }
    profile.common.slow_spell_factor = 1.0;
    profile
}

impl Session {
    pub fn new(settings: Settings, profile: Profile, seed: u64) -> Self {
        let claims = Behavior {
            lookup_latency_ms: [400.0; 2],
            payout_latency_ms: [900.0; 2],
            ..Default::default()
        };
        let host = Host::new(
            CallId::new(1, 0, seed.wrapping_mul(0x9E37_79B9_7F4A_7C15)),
            CALLER_NUMBER,
            settings,
            synthesize_prompts(),
            Stages::new(profile, claims, seed),
            START_TIME,
        );
        let observation = CallObservation::new(
            Transport::Ingest,
            CALLER_NUMBER,
            Some(host.call_id),
            START_TIME,
        );
        Self {
            host,
            before_frame: Box::new(|_| 0),
            generate_background: None,
            attenuation_step_count: 0,
            observation,
            encoder: ScriptEncoder::new(seed),
            skipped_time: Duration::ZERO,
        }
    }

    /// Opens a call with constant stage latencies.
    pub fn open() -> Self {
        Self::new(Settings::default(), build_constant_profile(), 1)
    }

    pub fn start_after_greeting() -> Self {
        let mut session = Self::open();
        session.listen_to_reply();
        session
    }

    pub fn start_with_open_claim() -> Self {
        let mut session = Self::start_after_greeting();
        session.take_turn(POLICY_NUMBER);
        let reply = session.take_confirmed_turn("my kitchen flooded last night");
        assert_contains(&reply, "Anything else?");
        session
    }

    pub fn start_after_offer() -> Self {
        let mut session = Self::start_with_open_claim();
        let reply = session.take_confirmed_turn("i would like the payout");
        assert_contains(&reply, "Do you approve?");
        session
    }

    /// Ends with the last frame of the "yes" that the offer answers.
    pub fn start_before_offer() -> Self {
        let mut session = Self::start_with_open_claim();
        session.say_confirmed_turn("i would like the payout");
        session
    }

    /// Ends with the last frame of the caller's "yes".
    pub fn start_at_approval() -> Self {
        let mut session = Self::start_after_offer();
        session.approve_payout();
        session
    }

    pub fn approve_payout(&mut self) {
        self.observation
            .record_approval(self.host.frames.len() as u32);
        self.say_sentence("yes");
    }

    pub fn withdraw_approval(&mut self) {
        self.observation
            .record_withdrawal(self.host.frames.len() as u32);
        self.say_sentence("no wait don't pay");
    }

    pub fn get_time(&self) -> Timestamp {
        self.host.context.now
    }

    pub fn send_frame(&mut self, content: ScriptFrame, flags: u8, keypad: u8) {
        let flags = flags | (self.before_frame)(&mut self.host);
        let has_audio =
            flags & (CallerFrame::LOST | CallerFrame::SUPPRESSED | CallerFrame::ON_HOLD) == 0;
        let audio = has_audio.then(|| match (content, &mut self.generate_background) {
            (ScriptFrame::Silence, Some(generate)) => generate(&self.host),
            (ScriptFrame::Caller(_), _) => (self.encoder.encode_frame(&content))
                .map(|code| code.wrapping_add_signed(0x20 * self.attenuation_step_count)),
            _ => self.encoder.encode_frame(&content),
        });
        let time =
            START_TIME + self.skipped_time + FRAME_DURATION * (self.host.frames.len() as u32 + 1);
        self.observation.record_caller_frame(time, audio.as_ref());
        if keypad != 0 {
            self.observation
                .record_key_press(keypad, self.host.frames.len() as u32);
        }
        self.host
            .submit_frame(time, audio.unwrap_or(SILENCE), flags, keypad);
        self.host.run_until(time);
    }

    pub fn send_frames(&mut self, content: ScriptFrame, flags: u8, duration_ms: u32) {
        (0..duration_ms / 20).for_each(|_| self.send_frame(content, flags, 0));
    }

    pub fn send_silence(&mut self, duration_ms: u32) {
        self.send_frames(ScriptFrame::Silence, 0, duration_ms);
    }

    /// Lets time pass without frames.
    pub fn skip_time(&mut self, duration_ms: u64) {
        let duration = Duration::from_millis(duration_ms);
        self.skipped_time += duration;
        self.host.run_until(self.get_time() + duration);
    }

    pub fn send_noise(&mut self) {
        self.send_frames(ScriptFrame::Noise, 0, 200);
    }

    /// Says `text`, whose last word has `score`. In `a/b`, partials show `b` for the word `a`.
    pub fn say_words(&mut self, text: &str, score: f32, kind: WordKind) {
        let mut words = text.split(' ').peekable();
        while let Some(word) = words.next() {
            let mut variants = word.split('/').map(WordText::new);
            let (text, mishearing) = (variants.next().unwrap(), variants.next());
            let score = if words.peek().is_some() { 0.002 } else { score };
            self.observation.record_word(
                text,
                self.host.frames.len() as u32,
                WORD_FRAMES.into(),
                kind,
            );
            for position in 0..WORD_FRAMES {
                let word = CallerWordFrame {
                    text,
                    mishearing,
                    position,
                    frame_count: WORD_FRAMES,
                    score,
                };
                self.send_frame(ScriptFrame::Caller(word), 0, 0);
            }
        }
    }

    /// Sends the frames at `positions` of an 18-frame word, which the history check does not see.
    pub fn send_word_part(&mut self, text: &str, positions: std::ops::Range<u8>) {
        for position in positions {
            let word = CallerWordFrame {
                text: WordText::new(text),
                mishearing: None,
                position,
                frame_count: 18,
                score: 0.002,
            };
            self.send_frame(ScriptFrame::Caller(word), 0, 0);
        }
    }

    pub fn say_sentence(&mut self, text: &str) {
        self.say_words(text, 0.98, WordKind::Speech);
    }

    pub fn take_turn(&mut self, text: &str) -> String {
        self.say_sentence(text);
        self.listen_to_reply()
    }

    /// Says `text`, and then "yes" to the agent's confirmation of it.
    #[track_caller]
    pub fn say_confirmed_turn(&mut self, text: &str) {
        assert_contains(&self.take_turn(text), "Is that right?");
        self.say_sentence("yes");
    }

    #[track_caller]
    pub fn take_confirmed_turn(&mut self, text: &str) -> String {
        self.say_confirmed_turn(text);
        let reply = self.listen_to_reply();
        match reply.ends_with("one moment.") {
            true => format!("{reply} {}", self.listen_to_reply()),
            false => reply,
        }
    }

    /// Sends silence until `condition` holds, and returns the milliseconds that it took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> u32 {
        for elapsed_ms in (0..120_000).step_by(20) {
            if condition(self) {
                return elapsed_ms;
            }
            self.send_silence(20);
        }
        panic!(
            "timeout; the caller heard {:?}",
            self.get_heard_text(START_TIME)
        );
    }

    /// Returns the milliseconds until the next agent frame.
    #[track_caller]
    pub fn wait_for_agent(&mut self) -> u32 {
        let (start, frame_count) = (self.get_time(), self.host.played_frames.len());
        self.wait_until(|session| session.host.played_frames.len() > frame_count);
        (self.host.played_frames[frame_count].time - start).as_millis() as u32
    }

    #[track_caller]
    pub fn wait_for_words(&mut self, text: &str) {
        let start = self.get_time();
        self.wait_until(|session| session.get_heard_text(start).contains(text));
    }

    /// Returns the agent's words from now to its next silence of 400 ms.
    #[track_caller]
    pub fn listen_to_reply(&mut self) -> String {
        let start = self.get_time();
        self.wait_for_agent();
        self.wait_until(|session| {
            session.get_time() - session.host.played_frames.last().unwrap().time
                >= Duration::from_millis(400)
        });
        self.get_heard_text(start)
    }

    /// Returns the agent's words that ended after `start`.
    pub fn get_heard_text(&self, start: Timestamp) -> String {
        let frames = &self.host.played_frames;
        let words = frames[frames.partition_point(|frame| frame.time <= start)..]
            .iter()
            .map(|frame| &frame.word);
        let complete_words = words.filter(|word| word.position + 1 == word.frame_count);
        complete_words
            .map(|word| word.text.as_str())
            .collect::<Vec<_>>()
            .join(" ")
    }

    /// Applies `delivery` to the next `count` responses that `is_target` accepts.
    pub fn inject_fault(
        &mut self,
        is_target: fn(&response::Kind) -> bool,
        mut count: u32,
        delivery: Delivery,
    ) {
        self.host.filter_response = Box::new(move |response| {
            if count == 0 || !is_target(response) {
                return Delivery::Delay(0);
            }
            count -= 1;
            delivery
        });
    }

    pub fn iter_records(&self) -> impl DoubleEndedIterator<Item = &Kind> {
        self.host
            .records
            .iter()
            .filter_map(|(_, record)| record.kind.as_ref())
    }

    pub fn list_turns(&self) -> Vec<&StepCommitted> {
        let turns = self.iter_records().filter_map(|kind| match kind {
            Kind::StepCommitted(commit) if commit.step == 0 => Some(commit),
            _ => None,
        });
        turns.collect()
    }

    pub fn get_last_turn(&self) -> &StepCommitted {
        self.list_turns().pop().unwrap()
    }

    pub fn list_payout_statuses(&self) -> Vec<ActionStatus> {
        let tool = Operation::PayOffer.tool_name();
        let statuses = self.iter_records().filter_map(|kind| match kind {
            Kind::ActionFinished(result) if result.tool == tool => Some(result.status()),
            _ => None,
        });
        statuses.collect()
    }

    pub fn is_payout_released(&self) -> bool {
        self.iter_records()
            .any(|kind| matches!(kind, Kind::ActionReleased(_)))
    }

    /// Hangs up, lets the call close and asserts that the history has no violation.
    /// Returns the number of payments in the ledger.
    #[track_caller]
    pub fn finish_call(&mut self) -> u64 {
        let host = &mut self.host;
        host.call
            .handle_close(CloseReason::CallerHungUp, &mut host.context);
        host.run_until(host.context.now + Duration::from_secs(120));
        assert!(host.close_reason.is_some(), "the call did not close");
        assert!(
            host.stages.workers.iter().all(|worker| worker.is_idle()),
            "a request outlived the call"
        );

        let frame_count = host.call.get_frame_count();
        self.observation.record_acknowledged(frame_count);
        for frame in &host.played_frames {
            let envelope = (frame.position.epoch, frame.position.frame_count - 1);
            self.observation
                .record_agent_frame(frame.time, &frame.word, Some(envelope));
        }
        let mut log = LoggedCall {
            call_id: host.call_id,
            records: host
                .records
                .iter()
                .map(|(_, record)| record.clone())
                .collect(),
            ..Default::default()
        };
        log.frames
            .append_frames(&host.frames[..frame_count as usize]);
        let mut findings = Findings::default();
        findings.check_call(&self.observation, Some(&log), &FaultHistory::default());
        let report = findings.check_ledger(&host.stages.ledger);
        assert_eq!(report.violations.count_all(), 0, "{:?}", report.violations);
        let is_payment = |entry: &&LedgerEntry| {
            entry.request.operation == Operation::PayOffer
                && matches!(entry.event, LedgerEvent::Applied(_))
        };
        host.stages.ledger.iter().filter(is_payment).count() as u64
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}

pub fn is_final_transcript(response: &response::Kind) -> bool {
    matches!(response, response::Kind::Transcript(transcript) if transcript.is_final)
}

pub fn is_tool_response(response: &response::Kind) -> bool {
    matches!(response, response::Kind::Tool(_))
}
