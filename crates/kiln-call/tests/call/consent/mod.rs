//! The platform's consent mechanism, with an agent that has no judgement of its own.

mod amount;
mod answers;
mod business_key;
mod closed_line;
mod deferral;
mod dialogue;
mod lossy_trunk;
mod missing_audio;
mod other_voice;
mod playout_delay;
mod playout_report;
mod random_line;
mod sweep;
mod timers;
mod word_times;

use std::time::Duration;

use kiln_agent::{
    Action, Agent, Consent, HeardHistory, Prompts, Reply, StepInput, Template, Trigger,
};
use kiln_consent::{Evidence, Script, Verdict};
use kiln_models::script::{CallerWordFrame, ScriptFrame, WordText};
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::record::{CloseReason, PlayoutEvidence, record::Kind};

use crate::session::Session;

const REQUEST: &str = "Please stay on the line. Our offer is 2400 pounds. Do you approve?";

struct PayoutAgent;

impl Agent for PayoutAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
        let build_action = |tool| Action::new(tool, [("amount", 2400)].into_iter().collect());
        let payout = build_action("test_pay").with_business_key("claim");
        let consent = Consent::new(
            "Our offer is {amount} pounds.",
            "Paying {amount} pounds, one moment.",
        )
        .with_template(
            Template::Succeeded,
            "It is paid with reference {result.reference}.",
        )
        .with_notification(build_action("test_notify"));
        match input.transcript.as_str() {
            _ if input.trigger() == Trigger::ActionResult => Reply::new("Anything else?"),
            "payout" | "please confirm the amount" => {
                Reply::new("").request_consent(payout, consent)
            }
            "old claim" => Reply::new("Your claim is open. You reported a burst pipe.")
                .request_consent(payout, consent),
            "cancellation" | "hello cancellation" => {
                Reply::new("One moment.").cancel_action(payout, consent)
            }
            "invalid" => Reply::new("").request_consent(payout, Consent::new("{price}", "Paying.")),
            "wait" => Reply::new("Of course.").with_reprompt_delay(Duration::from_secs(60)),
            "note" => Reply::new("Noted.").with_action(build_action("test_note").in_background()),
            "first offer" | "second offer" => {
                Reply::new("Paying.").with_action(payout.with_idempotency_key(&input.transcript))
            }
            "listen" => Reply::new("Please go on.").accept_last_words(),
            "lookup" => Reply::new("One moment.").with_action(build_action("test_lookup")),
            "question" => Reply::new("Shall I pay 2400 pounds?"),
            "yes" if input.has_heard_before_turn("pay 2400 pounds") => {
                Reply::new("One moment.").with_action(payout.with_hold())
            }
            "yes to the second offer" => Reply::new("One moment.")
                .with_action(payout.with_idempotency_key("second offer").with_hold()),
            _ => Reply::new("I see."),
        }
    }
}

/// Returns the frames of `text`. `word:4` lasts four frames instead of 17, and `:4` is silence.
fn build_frames(text: &str) -> Vec<ScriptFrame> {
    let mut frames = Vec::new();
    for word in text.split(' ') {
        let (text, length) = word.split_once(':').unwrap_or((word, "17"));
        let frame_count: u32 = length.parse().unwrap();
        frames.extend((0..frame_count).map(|position| match text {
            "" => ScriptFrame::Silence,
            _ => ScriptFrame::Caller(CallerWordFrame {
                text: WordText::new(text),
                mishearing: None,
                position: position as u8,
                frame_count: frame_count as u8,
                score: 0.98,
            }),
        }));
    }
    frames
}

fn start_call() -> Session {
    let mut session = Session::open();
    session.host.stages.set_agent(PayoutAgent);
    session
}

/// Starts a call whose client has declared `evidence`.
fn start_carrier_call(evidence: PlayoutEvidence) -> Session {
    let mut session = start_call();
    declare_evidence(&mut session, evidence);
    session
}

fn declare_evidence(session: &mut Session, evidence: PlayoutEvidence) {
    session.host.call.set_playout_evidence(evidence);
    if let Some(Kind::CallOpened(opened)) = &mut session.host.records[0].1.kind {
        opened.set_playout_evidence(evidence);
    }
}

fn start_after_request() -> Session {
    let mut session = start_call();
    assert_eq!(session.take_turn("payout"), REQUEST);
    session
}

fn start_in_hold() -> Session {
    let mut session = start_after_request();
    session.say_sentence("yes");
    session.send_silence(1_000);
    session
}

impl Session {
    fn count_requests(&self, tool: &str) -> usize {
        self.host
            .stages
            .test_requests
            .iter()
            .filter(|request| request.tool == tool)
            .count()
    }

    /// Lists the words of refusals that the agent's steps have received.
    fn list_refusal_words(&self) -> Vec<&str> {
        let texts = self.iter_records().filter_map(|kind| match kind {
            Kind::StepCommitted(step) if step.step > 0 => Some(step.input.transcript.as_str()),
            Kind::StepCommitted(step) => Some(step.input.refusal_transcript()),
            _ => None,
        });
        texts.filter(|text| !text.is_empty()).collect()
    }

    /// Hangs up unless the line has closed, and lets `duration_ms` pass.
    fn hang_up(&mut self, duration_ms: u64) {
        let host = &mut self.host;
        host.call
            .handle_close(CloseReason::CallerHungUp, &mut host.context);
        host.run_until(host.context.now + Duration::from_millis(duration_ms));
    }

    /// Ends the call, lets its log close and returns the statuses of its results.
    #[track_caller]
    fn close_call(&mut self, reason: CloseReason) -> Vec<ActionStatus> {
        let host = &mut self.host;
        host.call.handle_close(reason, &mut host.context);
        host.run_until(host.context.now + Duration::from_secs(12));
        assert!(host.close_reason.is_some(), "the call did not close");
        let statuses: Vec<_> = (self.iter_records())
            .filter_map(|kind| match kind {
                Kind::ActionFinished(result) if result.tool == "test_pay" => Some(result.status()),
                _ => None,
            })
            .collect();
        assert_eq!(
            self.count_requests("test_pay") > 0,
            statuses.contains(&ActionStatus::Succeeded)
        );
        statuses
    }

    /// The same after a silence that outlasts any hold.
    #[track_caller]
    fn settle_call(&mut self) -> Vec<ActionStatus> {
        self.send_silence(6_000);
        self.close_call(CloseReason::CallerHungUp)
    }

    /// Decides the first request from the log alone, as the console does.
    fn decide_from_log(&self) -> Verdict {
        let mut evidence = None;
        for (_, record) in &self.host.records {
            if let (Some(Kind::StepCommitted(step)), None) = (&record.kind, &evidence)
                && let Some(request) = &step.plan.consent
            {
                evidence = Some(Evidence::for_request(
                    step.consent.unwrap().id,
                    &Script::new(request).unwrap(),
                ));
            }
            evidence
                .iter_mut()
                .for_each(|evidence| evidence.apply_record(record));
        }
        kiln_consent::decide(&evidence.unwrap(), 0, 0)
    }
}
