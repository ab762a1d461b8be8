//! Runs the agent against the claims system core, with the test in the controller's role.

use std::collections::VecDeque;

use kiln_agent::{
    ActionResult, ActionStatus, AnyAgent, Dialogue, Ending, Plan, StepInput, ToolCall, ToolOutcome,
    Trigger,
};
use kiln_claims::tools::{build_request, parse_response};
use kiln_claims::{HeardReply, KinrossAgent, Question, StandIn, classify_reply};
use kiln_consent::Script;
use kiln_protocol::dialogue::{self, ActionId};

pub const POLICY_WORDS: &str = "four one five five five zero one two three four";

pub struct Conversation {
    pub agent: AnyAgent,
    pub stand_in: StandIn,
    pub caller_number: &'static str,
    /// The business key of every cancellation so far.
    pub cancelled_keys: Vec<String>,
    request_count: u32,
    /// The last request for consent. Its action is pending until the test gives it an outcome.
    script: Option<Script>,
    /// The next step's input so far.
    pub input: StepInput,
    pub plan: Plan,
    pub replies: Vec<String>,
    pub pending_actions: VecDeque<dialogue::Action>,
    /// For each of `pending_actions`, its id and whether it is a cancellation.
    pending_ids: VecDeque<(ActionId, bool)>,
    action_count: u32,
}

impl Conversation {
    pub fn new() -> Self {
        Self {
            agent: AnyAgent::from_synchronous(KinrossAgent),
            stand_in: StandIn::default(),
            caller_number: "+441632960001",
            cancelled_keys: Vec::new(),
            request_count: 0,
            script: None,
            input: build_first_input(),
            plan: Plan::default(),
            replies: Vec::new(),
            pending_actions: VecDeque::new(),
            pending_ids: VecDeque::new(),
            action_count: 0,
        }
    }

    pub fn open_claim(self) -> Self {
        self.play_turns(&[POLICY_WORDS, "my kitchen flooded", "yes"])
    }

    pub fn hear_offer(self) -> Self {
        self.play_turns(&["i would like the payout", "yes"])
    }

    /// Says each of `turns` until the call ends, and runs every action except a payout.
    pub fn play_turns(mut self, turns: &[&str]) -> Self {
        for turn in turns {
            if self.plan.ending() == Ending::Continue && !self.is_offering() {
                self.say_turn(turn);
                self.finish_actions();
            }
        }
        self
    }

    pub fn finish_actions(&mut self) {
        for _ in 0..32 {
            if self.pending_actions.is_empty() || self.is_offering() {
                return;
            }
            self.finish_action();
        }
        panic!("each result starts another action: {:#?}", self.replies);
    }

    pub fn is_offering(&self) -> bool {
        self.plan.consent.is_some() && !self.is_cancelling()
    }

    pub fn get_question(&self) -> Option<Question> {
        classify_reply(self.get_last_reply()).question
    }

    #[track_caller]
    pub fn assert_reply_contains(&self, expected: &str) {
        assert!(
            self.get_last_reply().contains(expected),
            "expected {expected:?} last in {:#?}",
            self.replies
        );
    }

    pub fn redial(self) -> Self {
        Self {
            input: build_first_input(),
            plan: Plan::default(),
            pending_actions: VecDeque::new(),
            pending_ids: VecDeque::new(),
            ..self
        }
    }

    pub fn say_turn(&mut self, transcript: &str) -> HeardReply {
        self.run_step(Trigger::Speech, transcript)
    }

    /// Makes the caller begin the next turn after `word_count` words of the last reply.
    pub fn interrupt_reply(&mut self, word_count: u32) {
        let reply = self.input.heard.last_mut().unwrap();
        (reply.heard_word_count, reply.word_count_before_turn) = (word_count, word_count);
    }

    /// Ends the oldest action with `status` without sending it. The next step gets the result.
    pub fn queue_result(&mut self, status: ActionStatus, body: String) {
        let tool = self.pending_actions[0].tool.clone();
        let (id, _) = self.pending_ids[0];
        if status != ActionStatus::Delayed {
            self.pending_actions.pop_front();
            self.pending_ids.pop_front();
        }
        self.input.results.push(ActionResult {
            spoken_text: self
                .script
                .as_ref()
                .filter(|_| tool == "pay_offer")
                .and_then(|script| script.render_outcome(status, &body)),
            tool,
            status: status.into(),
            body,
            id,
            ..Default::default()
        });
    }

    /// Moves the oldest action to the end of the queue.
    pub fn defer_action(&mut self) {
        self.pending_actions.rotate_left(1);
        self.pending_ids.rotate_left(1);
    }

    fn push_action(&mut self, action: &dialogue::Action, is_cancellation: bool) {
        self.action_count += 1;
        let id = ActionId {
            turn: self.action_count,
            ..Default::default()
        };
        self.pending_actions.push_back(action.clone());
        self.pending_ids.push_back((id, is_cancellation));
    }

    pub fn report_status(&mut self, status: ActionStatus) -> HeardReply {
        self.queue_result(status, String::new());
        self.run_step(Trigger::ActionResult, "")
    }

    /// Sends the oldest action to the claims system, unless it is a cancellation, and reports its result.
    pub fn finish_action(&mut self) -> HeardReply {
        if self.pending_ids[0].1 {
            return self.report_status(match self.count_facts("payout") {
                0 => ActionStatus::Refused,
                _ => ActionStatus::Duplicate,
            });
        }
        let (status, body) = self.execute_action(self.pending_actions[0].clone());
        self.queue_result(status, body);
        self.run_step(Trigger::ActionResult, "")
    }

    fn execute_action(&mut self, action: dialogue::Action) -> (ActionStatus, String) {
        self.request_count += 1;
        let request = build_request(ToolCall {
            tool: action.tool,
            arguments: action.arguments,
            idempotency_key: (action.idempotency_key).unwrap_or(self.request_count.to_string()),
            ..Default::default()
        })
        .unwrap();
        match parse_response(&request, &self.stand_in.execute_request(&request)) {
            ToolOutcome::Succeeded(body) => (ActionStatus::Succeeded, body),
            ToolOutcome::Rejected(body) => (ActionStatus::Rejected, body),
            outcome => panic!("{outcome:?}"),
        }
    }

    /// Returns the notes that the claims system would have if the call ended now.
    pub fn join_notes(&self) -> String {
        let closing_notes = self
            .plan
            .closing_actions
            .iter()
            .map(|action| &action.arguments);
        let notes = &self.stand_in.list_facts()["note"];
        String::from_iter(notes.iter().chain(closing_notes).map(String::as_str))
    }

    pub fn is_cancelling(&self) -> bool {
        self.plan
            .consent
            .as_ref()
            .is_some_and(|request| request.is_refused())
    }

    pub fn count_facts(&self, kind: &str) -> usize {
        self.stand_in.list_facts()[kind].len()
    }

    pub fn get_last_reply(&self) -> &str {
        self.replies.last().unwrap()
    }

    /// Runs a step, and the one that follows a provisional reply.
    pub fn run_step(&mut self, trigger: Trigger, transcript: &str) -> HeardReply {
        let heard = self.run_single_step(trigger, transcript);
        match self.plan.is_provisional() {
            true => self.run_single_step(Trigger::ActionResult, ""),
            false => heard,
        }
    }

    pub fn run_single_step(&mut self, trigger: Trigger, transcript: &str) -> HeardReply {
        (self.input.pending_ending).get_or_insert(self.plan.ending);
        let input = StepInput {
            caller_number: self.caller_number.into(),
            state: self.plan.next_state.clone(),
            transcript: transcript.into(),
            trigger: trigger.into(),
            ..std::mem::take(&mut self.input)
        };
        let mut output = Dialogue::run_step(&self.agent, &input).unwrap();
        for result in &input.results {
            output.reply = format!("{} {}", result.spoken_text(), output.reply)
                .trim()
                .into();
        }
        if let Some(request) = &output.plan.consent {
            assert_eq!(output.plan.ending(), kiln_agent::Ending::Continue);
            let script = self.script.insert(Script::new(request).unwrap());
            if request.is_refused() {
                self.cancelled_keys
                    .push(request.action.business_key().into());
            } else {
                output.reply = format!("{} {}", output.reply, script.render_request(false).text)
                    .trim()
                    .into();
            }
            self.push_action(&request.action, request.is_refused());
        }
        if trigger == Trigger::ActionResult {
            self.input.heard.clone_from(&input.heard);
        }
        self.input.heard.push(build_heard_reply(&output.reply));
        for action in &output.plan.actions {
            if !action.is_background() {
                self.push_action(action, false);
                continue;
            }
            let (status, body) = self.execute_action(action.clone());
            let (tool, status) = (action.tool.clone(), status.into());
            self.input.results.push(ActionResult {
                tool,
                status,
                body,
                ..Default::default()
            });
        }
        self.input.state_version = output.plan.agent_version.or(input.state_version);
        self.plan = output.plan;
        if output.reply.is_empty() && !input.is_closing() {
            output.reply = self.replies.pop().unwrap();
        }
        let heard = classify_reply(&output.reply);
        assert!(
            input.is_closing()
                || heard.question.is_some()
                || output.reply.ends_with('?')
                || heard.is_call_ending
                || self.plan.is_provisional()
                || self.plan.reprompt_delay_ms.is_some()
                || (heard.is_awaiting_result && !self.pending_actions.is_empty()),
            "the reply leaves the caller without a question or a pending result: {}",
            output.reply
        );
        self.replies.push(output.reply);
        heard
    }
}

fn build_heard_reply(text: &str) -> dialogue::HeardReply {
    let word_count = text.split_whitespace().count() as u32;
    dialogue::HeardReply {
        text: text.into(),
        heard_word_count: word_count,
        word_count_before_turn: word_count,
        ..Default::default()
    }
}

fn build_first_input() -> StepInput {
    StepInput {
        heard: vec![build_heard_reply(&KinrossAgent.prompts().greeting)],
        ..Default::default()
    }
}
