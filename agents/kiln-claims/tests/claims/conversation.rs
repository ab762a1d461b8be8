//! Runs the agent against the claims system core, with the test in the controller's role.

use std::collections::VecDeque;

use kiln_agent::{ActionResult, ActionStatus, Dialogue, Plan, StepInput, ToolCall, Trigger};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_claims::tools::build_request;
use kiln_claims::{HeardReply, KinrossAgent, classify_reply};
use kiln_protocol::dialogue;

pub const POLICY_WORDS: &str = "four one five five five zero one two three four";

pub struct Conversation {
    system: ClaimsSystem,
    request_count: u32,
    pub payment_count: u32,
    /// The next step's input so far.
    pub input: StepInput,
    pub plan: Plan,
    pub replies: Vec<String>,
    pub pending_actions: VecDeque<dialogue::Action>,
}

impl Conversation {
    pub fn new() -> Self {
        Self {
            system: ClaimsSystem::new(Behavior::default()).unwrap(),
            request_count: 0,
            payment_count: 0,
            input: StepInput::default(),
            plan: Plan::default(),
            replies: Vec::new(),
            pending_actions: VecDeque::new(),
        }
    }

    pub fn open_claim(mut self) -> Self {
        self.say_turn(POLICY_WORDS);
        self.finish_action();
        self.say_turn("my kitchen flooded");
        self.finish_action();
        self
    }

    pub fn hear_offer(mut self) -> Self {
        self.say_turn("i would like the payout");
        self.finish_action();
        self
    }

    pub fn redial(self) -> Self {
        Self {
            input: StepInput::default(),
            plan: Plan::default(),
            pending_actions: VecDeque::new(),
            ..self
        }
    }

    pub fn say_turn(&mut self, transcript: &str) -> HeardReply {
        self.run_step(Trigger::Speech, transcript)
    }

    /// Makes the caller begin her next turn after `word_count` words of the last reply.
    pub fn interrupt_reply(&mut self, word_count: u32) {
        let reply = self.input.heard.last_mut().unwrap();
        (reply.heard_word_count, reply.word_count_before_turn) = (word_count, word_count);
    }

    /// Ends the oldest action with `status` without sending it. The next step gets the result.
    pub fn queue_result(&mut self, status: ActionStatus, body: String) {
        let tool = self.pending_actions[0].tool.clone();
        if status != ActionStatus::Delayed {
            self.pending_actions.pop_front();
        }
        self.input.results.push(ActionResult {
            tool,
            status: status.into(),
            body,
            ..Default::default()
        });
    }

    pub fn report_status(&mut self, status: ActionStatus) -> HeardReply {
        self.queue_result(status, String::new());
        self.run_step(Trigger::ActionResult, "")
    }

    /// Sends the oldest action to the claims system and reports its result.
    pub fn finish_action(&mut self) -> HeardReply {
        let action = self.pending_actions[0].clone();
        self.request_count += 1;
        let request = build_request(ToolCall {
            tool: action.tool,
            arguments: action.arguments,
            idempotency_key: action
                .business_key
                .unwrap_or(self.request_count.to_string()),
            ..Default::default()
        })
        .unwrap();
        let response = match self.system.start_request(&request).1 {
            Admission::Answered(response) => response,
            Admission::Running(_) => {
                let (entry, response) = self.system.finish_request(request);
                self.payment_count += u32::from(entry.parse_payment().is_some());
                response.unwrap()
            }
        };
        assert_eq!(response.status, 200, "{}", response.body);
        self.queue_result(ActionStatus::Succeeded, response.body);
        self.run_step(Trigger::ActionResult, "")
    }

    pub fn get_last_reply(&self) -> &str {
        self.replies.last().unwrap()
    }

    pub fn run_step(&mut self, trigger: Trigger, transcript: &str) -> HeardReply {
        let input = StepInput {
            caller_number: "+441632960001".into(),
            state: self.plan.next_state.clone(),
            transcript: transcript.into(),
            trigger: trigger.into(),
            ..std::mem::take(&mut self.input)
        };
        let output = KinrossAgent.run_step(&input).unwrap();
        if trigger == Trigger::ActionResult {
            self.input.heard = input.heard;
        }
        let word_count = output.reply.split_whitespace().count() as u32;
        self.input.heard.push(dialogue::HeardReply {
            text: output.reply.clone(),
            heard_word_count: word_count,
            word_count_before_turn: word_count,
            ..Default::default()
        });
        self.pending_actions.extend(output.plan.actions.clone());
        self.plan = output.plan;
        let heard = classify_reply(&output.reply);
        assert!(
            heard.question.is_some()
                || heard.is_call_ending
                || (heard.is_awaiting_result && !self.pending_actions.is_empty()),
            "the reply leaves the caller without a question or a pending result: {}",
            output.reply
        );
        self.replies.push(output.reply);
        heard
    }
}
