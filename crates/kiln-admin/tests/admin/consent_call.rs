//! The log of a call that asks for consent to a payout and parks it.

use kiln_archive::{LoggedRecord, Manifest};
use kiln_consent::sequence::build_entry;
use kiln_protocol::Message;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus, ConsentRequest, Plan};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::*;
use kiln_protocol::sequence::{Append, EntryKind};

use crate::{CallId, Fixture};

pub const REQUEST: &str = "Please stay on the line. It is 900 pounds. Do you approve?";
const ID: ActionId = ActionId {
    turn: 1,
    step: 0,
    index: 0,
};
/// The time between two records.
const STEP_FRAMES: u32 = 100;

pub struct ConsentCall {
    pub id: CallId,
    pub duration_minutes: u32,
    pub action: Action,
    pub close_reason: CloseReason,
    kinds: Vec<Kind>,
}

impl ConsentCall {
    /// Ends after the request has played. The caller is +4477009000NN for `claim` NN.
    pub fn new(claim: u64, age_minutes: u64, amount: u32) -> Self {
        let action = Action {
            tool: "pay".into(),
            arguments: format!(r#"{{"amount":{amount}}}"#),
            business_key: Some(format!("claim-{claim}")),
            idempotency_key: Some(format!("offer-{claim}-{amount}")),
            ..Default::default()
        };
        let request = ConsentRequest {
            action: action.clone(),
            templates: [
                ("terms", "It is {amount} pounds."),
                ("announcement", "Paying."),
            ]
            .map(|(name, text)| (name.into(), text.into()))
            .into(),
            ..Default::default()
        };
        let build_mark = |mark: ConsentMark| {
            Kind::ConsentPlayed(ConsentPlayed {
                id: ID,
                mark: mark.into(),
                terms_start_frame: None,
            })
        };
        let kinds = vec![
            Kind::CallOpened(CallOpened {
                caller_number: format!("+4477009000{claim:02}"),
                ..Default::default()
            }),
            Kind::StepCommitted(StepCommitted {
                turn: 1,
                reply: REQUEST.into(),
                plan: Plan {
                    consent: Some(Box::new(request)),
                    labels: [("claim".into(), format!("claim-{claim}"))].into(),
                    ..Default::default()
                },
                consent: Some(ConsentStep {
                    id: ID,
                    question_word_count: 3,
                    ..Default::default()
                }),
                ..Default::default()
            }),
            Kind::SegmentStarted(SegmentStarted {
                text: REQUEST.into(),
                ..Default::default()
            }),
            Kind::SequenceRead(SequenceRead { id: ID, length: 1 }),
            build_mark(ConsentMark::Terms),
            build_mark(ConsentMark::Question),
        ];
        Self {
            id: CallId::new(kiln_net::read_unix_ms() - age_minutes * 60_000, 0, claim),
            duration_minutes: 0,
            close_reason: CloseReason::CallerHungUp,
            action,
            kinds,
        }
    }

    /// Adds a step that sets `labels`.
    pub fn set_labels(mut self, labels: &[(&str, &str)]) -> Self {
        let mut step = StepCommitted::default();
        (step.plan.labels).extend(
            labels
                .iter()
                .map(|&(key, value)| (key.into(), value.into())),
        );
        self.kinds.push(Kind::StepCommitted(step));
        self
    }

    /// Gives the request's step a `policy` label.
    pub fn set_policy(mut self, policy: &str) -> Self {
        if let Kind::StepCommitted(step) = &mut self.kinds[1] {
            step.plan.labels.insert("policy".into(), policy.into());
        }
        self
    }

    /// Logs that the request was stored too late to order it after the refusals before it.
    pub fn clear_sequence_length(mut self) -> Self {
        self.kinds[3] = Kind::SequenceRead(SequenceRead { id: ID, length: 0 });
        self
    }

    /// Removes every record but the call's opening.
    pub fn remove_dialogue(mut self) -> Self {
        self.kinds.truncate(1);
        self
    }

    /// Plans the action without consent or a business key.
    pub fn remove_consent(mut self) -> Self {
        let mut step = StepCommitted {
            turn: ID.turn,
            ..Default::default()
        };
        step.plan.actions.push(Action {
            business_key: None,
            ..self.action.clone()
        });
        self.kinds.splice(1.., [Kind::StepCommitted(step)]);
        self
    }

    /// Adds the caller's `turns`. The last one stays uncommitted.
    pub fn say_turns(mut self, turns: &[&str]) -> Self {
        for (turn, text) in (1..).zip(turns) {
            if turn > 1 {
                let consent = ConsentStep {
                    id: ID,
                    kind: ConsentStepKind::Announcement.into(),
                    ..Default::default()
                };
                self.kinds.push(Kind::StepCommitted(StepCommitted {
                    turn,
                    consent: Some(consent),
                    ..Default::default()
                }));
            }
            let end_frame = self.get_frame_count();
            self.kinds
                .push(Kind::UtteranceFinalized(UtteranceFinalized {
                    first_frame: end_frame - 30,
                    end_frame,
                    words: text
                        .split(' ')
                        .map(|text| Word {
                            text: text.into(),
                            ..Default::default()
                        })
                        .collect(),
                    ..Default::default()
                }));
        }
        self
    }

    /// Commits the approval and completes its hold. The agent then asks a question with `plan`.
    pub fn ask_after_hold(mut self, plan: Plan) -> Self {
        self = self.say_turns(&["yes", ""]);
        self.kinds.pop();
        self.kinds.extend([
            Kind::HoldCompleted(HoldCompleted { id: ID }),
            Kind::StepCommitted(StepCommitted {
                turn: 2,
                step: 1,
                plan,
                ..Default::default()
            }),
        ]);
        self
    }

    /// Approves, completes the hold, and answers the question whether to send the action later with `turns`.
    pub fn defer_with(mut self, turns: &[&str]) -> Self {
        if let Kind::StepCommitted(step) = &mut self.kinds[1]
            && let Some(request) = &mut step.plan.consent
        {
            request.notification = Some(Action {
                tool: "notify".into(),
                arguments: "{}".into(),
                ..Default::default()
            });
        }
        let marks = self.kinds[4..6].to_vec();
        self = self.ask_after_hold(Plan::default());
        if let Some(Kind::StepCommitted(step)) = self.kinds.last_mut() {
            step.reply = "I cannot send that. Shall I later?".into();
            step.consent = Some(ConsentStep {
                id: ID,
                question_word_count: 3,
                is_deferral: Some(true),
                ..Default::default()
            });
        }
        self.kinds.extend(marks);
        self = self.say_turns(turns);
        (self.kinds).push(Kind::ExecutionDeferred(ExecutionDeferred { id: ID }));
        self
    }

    /// Gives the steps the agent versions 1, 2 and so on.
    pub fn raise_agent_versions(mut self) -> Self {
        for kind in &mut self.kinds {
            if let Kind::StepCommitted(step) = kind {
                step.plan.agent_version = Some(step.turn);
            }
        }
        self
    }

    pub fn add_missing_audio(mut self, cause: MissingCause) -> Self {
        let end_frame = self.get_frame_count();
        self.kinds.push(Kind::AudioMissing(AudioMissing {
            first_frame: end_frame - 16,
            end_frame,
            cause: cause.into(),
        }));
        self
    }

    /// Archives the call with `status` as its payout's result, and returns the action's id.
    pub fn finish_call(&mut self, fixture: &Fixture, status: ActionStatus) -> String {
        if self
            .kinds
            .iter()
            .any(|kind| matches!(kind, Kind::SequenceRead(_)))
        {
            self.append_entries(fixture, &[EntryKind::Request]);
        }
        if status == ActionStatus::Succeeded {
            self.kinds
                .push(Kind::ActionReleased(ActionReleased { id: ID }));
        }
        self.kinds.extend([
            Kind::LineClosed(LineClosed {
                reason: self.close_reason.into(),
                ..Default::default()
            }),
            Kind::ActionFinished(ActionResult {
                id: ID,
                status: status.into(),
                ..Default::default()
            }),
            Kind::CallClosed(CallClosed {
                reason: self.close_reason.into(),
            }),
        ]);
        let records =
            (0..)
                .step_by(STEP_FRAMES as usize)
                .zip(&self.kinds)
                .map(|(frame_count, kind)| {
                    let record = Record {
                        frame_count,
                        kind: Some(kind.clone()),
                        ..Default::default()
                    };
                    LoggedRecord {
                        frame_count: 0,
                        body: record.encode_to_vec().into(),
                    }
                });
        let manifest = Manifest {
            call_id: self.id,
            frame_count: self.duration_minutes * 3000,
            records: records.collect(),
            ..Default::default()
        };
        fixture.archive.put_manifest(&manifest).unwrap();
        ID.format_with_call(self.id)
    }

    /// Appends to the sequence as this call's controller would.
    pub fn append_entries(&self, fixture: &Fixture, kinds: &[EntryKind]) {
        for &kind in kinds {
            let entry = build_entry(kind, self.id, ID, &self.action);
            let append = Append {
                business_key: self.action.business_key().into(),
                entry,
                ..Default::default()
            };
            fixture.archive.append_to_sequence(&append).unwrap();
        }
    }

    fn get_frame_count(&self) -> u32 {
        self.kinds.len() as u32 * STEP_FRAMES
    }
}
