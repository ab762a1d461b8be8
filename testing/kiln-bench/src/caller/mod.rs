//! A simulated caller without I/O: agent frames go in, and one frame comes out every 20 ms.

mod listener;
mod meter;
mod persona;
mod prediction;
mod released_agent;
mod speaker;

use std::time::Duration;

use kiln_check::CallerIntent;
use kiln_claims::{HeardReply, Question};
use kiln_models::script::{AgentWordFrame, ScriptFrame};
use kiln_protocol::dialogue::Ending;

use self::listener::Listener;
pub(crate) use self::meter::{TurnMeasurement, TurnMeter};
pub(crate) use self::persona::{Persona, PersonaSettings, ReplyLengths};
pub(crate) use self::prediction::Prediction;
pub(crate) use self::speaker::{Speaker, SpeakerFrame};
use crate::FRAME_DURATION;
use crate::speech::{TurnKind, Utterance, Word};
use crate::timeline::{CallEvent, EndReason, Timeline};

/// Agent frames further apart than this have over 60 ms of silence between them.
pub(crate) const MAX_FRAME_SPACING: Duration = Duration::from_millis(80);
const NOISE_BURST_DURATION: Duration = Duration::from_millis(200);
/// Limit on the response delay after "are you still there?", which a longer one would provoke again.
const MAX_PROMPTED_DELAY: Duration = Duration::from_secs(1);
/// Silence after a reply with an unintelligible word, before the caller takes the turn anyway.
const MISSED_WORD_TIMEOUT: Duration = Duration::from_secs(3);

/// Silence after a goodbye or an announced transfer, before the caller hangs up. A shorter one may be a stutter.
const ENDING_TIMEOUT: Duration = Duration::from_secs(2);

/// An agent frame after the line.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeardFrame {
    /// When the frame reached the caller.
    pub time: Duration,
    /// When the frame left the platform's edge.
    pub edge_time: Duration,
    pub is_lost: bool,
    pub word: AgentWordFrame,
}

impl HeardFrame {
    /// The epoch is not compared, because a new controller continues a segment under a new term.
    fn shares_segment(&self, other: &Self) -> bool {
        let get_segment = |word: &AgentWordFrame| (word.is_fixed_prompt, word.turn, word.step);
        get_segment(&self.word) == get_segment(&other.word)
    }

    fn ends_question(&self) -> bool {
        self.word.text.as_bytes().ends_with(b"?")
    }

    fn count_remaining_word_frames(&self) -> u8 {
        self.word
            .frame_count
            .saturating_sub(self.word.position)
            .saturating_sub(1)
    }
}

/// A turn, and what the caller does during the reply to it.
#[derive(Debug)]
pub(crate) struct TurnPlan {
    pub utterance: Utterance,
    pub reaction: Reaction,
}

/// What the caller does during a reply. Offsets count the reply's audio, not its pauses.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reaction {
    /// Delay from the end of the reply to the next turn.
    pub response_delay: Duration,
    /// Offset at which the next turn starts. A shorter reply is interrupted in its last word.
    pub barge_in_offset: Option<Duration>,
    pub backchannel: Option<(Duration, Word)>,
    /// Words that follow the end of the turn by this time, whatever the agent does.
    pub courtesy: Option<(Duration, Vec<Word>)>,
    /// Time at which the caller hangs up, at the latest instead of the next turn.
    pub hang_up_time: Option<Duration>,
}

/// What the caller knows at the start of a turn.
#[derive(Debug)]
pub(crate) struct TurnContext {
    pub time: Duration,
    pub reply: HeardReply,
    /// Audio heard since the caller's last turn, excluding fixed prompts.
    pub reply_duration: Duration,
    pub is_barge_in: bool,
    pub has_keypad_invitation: bool,
}

/// Decides what a caller says.
pub(crate) trait Behavior {
    /// Returns the reaction to the greeting.
    fn start_call(&mut self, time: Duration) -> Reaction;

    /// Takes note of agent words, including those that no turn responds to.
    fn handle_reply(&mut self, _reply: &HeardReply) {}

    /// Returns a time to think in silence about `question`, instead of taking the turn now.
    fn take_thinking_time(&mut self, _question: Option<Question>) -> Option<Duration> {
        None
    }

    /// Returns whether a barge-in that is due interrupts the words that lead to `question`.
    fn allows_barge_in(&self, _question: Option<Question>) -> bool {
        true
    }

    /// Returns what the history check judges claims, contact numbers and cancellations by.
    fn get_intent(&self) -> Option<CallerIntent> {
        None
    }

    /// Returns the next turn, or `None` to hang up.
    fn plan_turn(&mut self, context: &TurnContext) -> Option<TurnPlan>;

    /// Returns the time to the next noise burst, if there is one.
    fn draw_noise_gap(&mut self) -> Option<Duration> {
        None
    }

    fn get_silence_timeout(&self) -> Duration;
}

/// What the caller sends in one frame period.
pub(crate) struct CallerOutput {
    pub content: ScriptFrame,
    /// The key whose press starts with this frame.
    pub key: Option<u8>,
    /// The turn that starts with this frame.
    pub started_turn: Option<StartedTurn>,
}

pub(crate) struct StartedTurn {
    pub utterance: Utterance,
    /// The agent has replied to the previous turn, and has not asked for it again.
    pub follows_reply: bool,
}

/// Why the agent may end the call. It holds until the caller raises another subject.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ExpectedEnding {
    None,
    /// She has withdrawn an approval, so a transfer may follow.
    Referral,
    /// She has said goodbye or agreed to a later payment, so the agent's goodbye may follow.
    Farewell,
}

pub(crate) struct Caller<B> {
    pub behavior: B,
    pub meter: TurnMeter,
    pub timeline: Timeline,
    listener: Listener,
    speaker: Speaker,
    /// Whether `speaker` plays a turn and not a backchannel.
    is_in_turn: bool,
    last_turn_kind: Option<TurnKind>,
    expected_ending: ExpectedEnding,
    /// End of the last turn, or the start of the call.
    last_turn_end: Duration,
    reaction: Reaction,
    /// No turn starts before this time.
    thinking_end: Duration,
    noise_start: Option<Duration>,
    silence_timeout: Duration,
}

impl<B: Behavior> Caller<B> {
    pub fn new(mut behavior: B, meter: TurnMeter, time: Duration) -> Self {
        Self {
            reaction: behavior.start_call(time),
            noise_start: behavior.draw_noise_gap().map(|gap| time + gap),
            silence_timeout: behavior.get_silence_timeout(),
            behavior,
            meter,
            timeline: Timeline::new(),
            listener: Listener::default(),
            speaker: Speaker::default(),
            is_in_turn: false,
            last_turn_kind: None,
            expected_ending: ExpectedEnding::None,
            last_turn_end: time,
            thinking_end: time,
        }
    }

    /// Prefetches the heap memory that the next frame uses.
    pub fn prefetch_buffers(&self) {
        self.speaker.prefetch_word();
        self.listener.prefetch_text();
        if self.listener.is_agent_speaking() {
            self.meter.prefetch_open_turn();
        }
    }

    /// Handles an agent frame. Frame times must not decrease.
    pub fn handle_agent_frame(&mut self, frame: &HeardFrame) {
        self.listener.handle_frame(frame, &mut self.timeline);
        if !frame.is_lost {
            self.meter.handle_agent_frame(frame, &mut self.timeline);
        }
    }

    /// Returns the frame that is scheduled at `time`, or the reason why the caller hangs up.
    pub fn poll_frame(&mut self, time: Duration) -> Result<CallerOutput, EndReason> {
        self.listener.detect_silence(time, &mut self.timeline);
        if self
            .reaction
            .hang_up_time
            .is_some_and(|hang_up_time| time >= hang_up_time)
        {
            return Err(EndReason::HungUp);
        }
        let started_turn = if self.speaker.is_finished() {
            self.react_to_agent(time)?
        } else {
            None
        };

        let background = self.poll_background(time);
        let mut pressed_key = None;
        let (content, pause) = match self.speaker.next() {
            Some(SpeakerFrame::Word(word)) => (ScriptFrame::Caller(word), None),
            Some(SpeakerFrame::Key { key, position }) => {
                pressed_key = (position == 0).then_some(key);
                self.meter.note_disturbance(time);
                (background, None)
            }
            Some(SpeakerFrame::Pause(boundary)) => (background, Some(boundary)),
            None => (background, None),
        };
        self.meter.handle_caller_frame(
            time,
            !matches!(content, ScriptFrame::Silence),
            pause,
            &mut self.timeline,
        );
        if self.is_in_turn && self.speaker.is_finished() {
            self.end_turn(time);
        }
        Ok(CallerOutput {
            content,
            key: pressed_key,
            started_turn,
        })
    }

    /// Starts a turn, a courtesy or a backchannel if one is due.
    fn react_to_agent(&mut self, time: Duration) -> Result<Option<StartedTurn>, EndReason> {
        if time < self.thinking_end {
            return Ok(None);
        }
        if self
            .get_courtesy_time()
            .is_some_and(|due_time| time >= due_time)
            && let Some((_, words)) = self.reaction.courtesy.take()
        {
            self.timeline.push((time, CallEvent::Backchannel));
            self.speaker = Speaker::new(words);
            return Ok(None);
        }
        if self.listener.is_agent_speaking() {
            let offset = FRAME_DURATION * self.listener.reply_frame_count;
            let is_due = |due_offset| {
                !offset.is_zero() && (offset >= due_offset || self.listener.is_question_ending())
            };
            if (self
                .reaction
                .barge_in_offset
                .take_if(|offset| is_due(*offset)))
            .is_some()
                && (self.behavior).allows_barge_in(self.listener.predict_question())
            {
                return self.start_turn(time, true).map(Some);
            }
            if let Some((_, word)) = self
                .reaction
                .backchannel
                .take_if(|(due_offset, _)| is_due(*due_offset))
            {
                self.timeline.push((time, CallEvent::Backchannel));
                self.speaker = Speaker::new(vec![word]);
            }
            return Ok(None);
        }
        let (limit, takes_turn) = self.get_silence_limit();
        if time.saturating_sub(self.get_silence_start()) < limit {
            Ok(None)
        } else if !takes_turn {
            Err(EndReason::SilenceTimeout)
        } else if let Some(duration) = self
            .behavior
            .take_thinking_time(self.listener.get_question())
        {
            self.thinking_end = time + duration;
            self.meter.note_thinking(self.thinking_end);
            Ok(None)
        } else {
            self.start_turn(time, false).map(Some)
        }
    }

    fn get_courtesy_time(&self) -> Option<Duration> {
        let (delay, _) = self.reaction.courtesy.as_ref()?;
        Some(self.last_turn_end + *delay)
    }

    fn get_silence_start(&self) -> Duration {
        // The last agent frame plays for one frame period, and the caller's first takes one to capture.
        self.last_turn_end
            .max(self.listener.get_last_audio_time() + FRAME_DURATION * 2)
    }

    /// Returns the silence after which the caller acts, and whether that is a turn or a hang-up.
    fn get_silence_limit(&self) -> (Duration, bool) {
        if self.listener.is_call_ending() {
            (self.reaction.response_delay.max(ENDING_TIMEOUT), true)
        } else if self.listener.is_reply_complete() {
            let max_delay = if self.listener.is_prompted() {
                MAX_PROMPTED_DELAY
            } else {
                Duration::MAX
            };
            (self.reaction.response_delay.min(max_delay), true)
        } else if self.listener.has_missed_word && MISSED_WORD_TIMEOUT <= self.silence_timeout {
            (MISSED_WORD_TIMEOUT, true)
        } else {
            (self.silence_timeout, false)
        }
    }

    fn start_turn(&mut self, time: Duration, is_barge_in: bool) -> Result<StartedTurn, EndReason> {
        let has_keypad_invitation = self.listener.has_keypad_invitation();
        let reply_duration = FRAME_DURATION * self.listener.reply_frame_count;
        let end_reason = self.classify_disconnection();
        let reply = self.take_reply();
        if reply.is_call_ending {
            return Err(end_reason);
        }
        if self.reaction.hang_up_time.is_some() {
            return Err(EndReason::HungUp);
        }
        let is_about_cancellation = reply.question == Some(Question::CancellationConfirmation);
        let context = TurnContext {
            time,
            reply,
            reply_duration,
            is_barge_in,
            has_keypad_invitation,
        };
        let TurnPlan {
            utterance,
            reaction,
        } = self
            .behavior
            .plan_turn(&context)
            .ok_or(EndReason::Completed)?;
        self.meter
            .start_turn(time, &utterance, is_barge_in, &mut self.timeline);
        self.timeline
            .push((time, CallEvent::TurnStarted(utterance.to_string())));
        if is_barge_in {
            self.timeline.push((time, CallEvent::BargeIn));
        }
        self.reaction = reaction;
        self.speaker = Speaker::new(utterance.words.clone());
        self.is_in_turn = true;
        self.last_turn_kind = Some(utterance.kind);
        self.expected_ending = match utterance.kind {
            TurnKind::WithdrawnApproval => ExpectedEnding::Referral,
            TurnKind::OtherConfirmation if is_about_cancellation => ExpectedEnding::Referral,
            TurnKind::Goodbye | TurnKind::Deferral => ExpectedEnding::Farewell,
            // She has talked over the reply, whose ending still stands.
            _ if is_barge_in => self.expected_ending,
            kind if kind.is_free_speech() || kind == TurnKind::PhoneNumber => ExpectedEnding::None,
            _ => self.expected_ending,
        };
        Ok(StartedTurn {
            utterance,
            follows_reply: !reply_duration.is_zero()
                && context.reply.question != Some(Question::Repeat),
        })
    }

    fn end_turn(&mut self, time: Duration) {
        self.is_in_turn = false;
        self.last_turn_end = time;
        // What the agent said during the caller's turn is not the reply to it.
        self.take_reply();
        self.meter.end_turn(time);
        self.timeline.push((time, CallEvent::TurnEnded));
    }

    fn take_reply(&mut self) -> HeardReply {
        let reply = self.listener.take_reply(&mut self.timeline);
        if let Some(question) = reply.question {
            self.meter.note_question(question);
        }
        self.behavior.handle_reply(&reply);
        reply
    }

    /// Returns what the line carries at `time` when no word masks it.
    fn poll_background(&mut self, time: Duration) -> ScriptFrame {
        let Some(start) = self.noise_start.filter(|start| time >= *start) else {
            return ScriptFrame::Silence;
        };
        if time < start + FRAME_DURATION {
            self.timeline.push((time, CallEvent::Noise));
        }
        if time + FRAME_DURATION >= start + NOISE_BURST_DURATION {
            self.noise_start = self.behavior.draw_noise_gap().map(|gap| start + gap);
        }
        ScriptFrame::Noise
    }

    /// Returns what it means if the agent ends the call now.
    pub fn classify_disconnection(&self) -> EndReason {
        let is_expected = match self.expected_ending {
            _ if self.last_turn_kind == Some(TurnKind::Goodbye) => true,
            // The platform announces its own failures by fixed prompts.
            _ if (self.listener.last_frame).is_none_or(|frame| frame.word.is_fixed_prompt) => false,
            ExpectedEnding::None => false,
            ExpectedEnding::Farewell => self.listener.sent_ending == Ending::HangUp,
            ExpectedEnding::Referral => {
                self.listener.sent_ending != Ending::Continue
                    || self.listener.interpret_words().payout.is_some()
            }
        };
        match is_expected {
            true => EndReason::Completed,
            false => EndReason::Dropped,
        }
    }

    pub fn end_call(&mut self, time: Duration, reason: EndReason) {
        self.take_reply();
        self.meter.end_call(time, reason, &mut self.timeline);
        self.timeline.push((time, CallEvent::Ended(reason)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes one turn of this kind.
    struct SingleTurn(TurnKind);

    impl Behavior for SingleTurn {
        fn start_call(&mut self, _time: Duration) -> Reaction {
            Reaction::default()
        }

        fn plan_turn(&mut self, _context: &TurnContext) -> Option<TurnPlan> {
            let (kind, words) = (self.0, Vec::new());
            Some(TurnPlan {
                utterance: Utterance { kind, words },
                reaction: Reaction::default(),
            })
        }

        fn draw_noise_gap(&mut self) -> Option<Duration> {
            None
        }

        fn get_silence_timeout(&self) -> Duration {
            Duration::MAX
        }
    }

    fn play_reply(caller: &mut Caller<SingleTurn>, turn: u32, text: &str, is_fixed_prompt: bool) {
        for (index, text) in (0..).zip(text.split(' ')) {
            let time = Duration::from_secs(turn.into()) + FRAME_DURATION * index;
            let word = AgentWordFrame {
                text: text.into(),
                word_index: index as u16,
                frame_count: 1,
                frame_index: index,
                is_fixed_prompt,
                turn,
                ..Default::default()
            };
            caller.handle_agent_frame(&HeardFrame {
                time,
                edge_time: time,
                is_lost: false,
                word,
            });
        }
    }

    #[test]
    fn only_an_announced_transfer_after_a_confirmed_cancellation_is_no_drop() {
        use EndReason::{Completed, Dropped};
        use TurnKind::{Denial, OtherConfirmation};
        let cancellation =
            "You want to cancel the payout for this claim: the roof leaked. Is that right?";
        let contact = "You want us to call you on one two three. Is that right?";
        let transfer = "I am transferring you to a colleague.";
        for (question, kind, reply, is_fixed_prompt, expected) in [
            (cancellation, OtherConfirmation, transfer, false, Completed),
            (cancellation, OtherConfirmation, transfer, true, Dropped),
            (
                cancellation,
                OtherConfirmation,
                "Cancelling that payout, one moment.",
                false,
                Dropped,
            ),
            (cancellation, Denial, transfer, false, Dropped),
            (contact, OtherConfirmation, transfer, false, Dropped),
        ] {
            let meter = TurnMeter::new(Default::default(), Duration::ZERO);
            let mut caller = Caller::new(SingleTurn(kind), meter, Duration::ZERO);
            play_reply(&mut caller, 1, question, false);
            assert!(caller.start_turn(Duration::from_secs(2), false).is_ok());
            caller.end_turn(Duration::from_secs(2));
            play_reply(&mut caller, 3, reply, is_fixed_prompt);
            assert_eq!(
                caller.classify_disconnection(),
                expected,
                "{question} {kind:?} {reply}"
            );
        }
    }
}
