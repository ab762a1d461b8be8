//! Decides whether templates or the agent answer, from a request for consent to its outcome.

use kiln_consent::{PhraseClass, Script, Template, Verdict, can_omit_terms, is_question_void};
use kiln_protocol::dialogue::{ActionId, ActionResult, ActionStatus, Ending, Plan};
use kiln_protocol::record::{ConsentStep, ConsentStepKind, PlayoutEvidence};

use super::pending::is_confirmation_overdue;
use super::{CallView, Consents, PendingConsent, Stage, TemplateReply};
use crate::commit::StepId;

/// Who answers the caller's open turn.
pub(crate) enum Route {
    Agent,
    /// The agent, after this result has closed the request.
    Withdraw(ActionResult),
    Template(TemplateReply),
}

impl Route {
    pub fn get_consent_step(&self) -> Option<ConsentStep> {
        match self {
            Self::Template(reply) => Some(reply.step),
            Self::Agent | Self::Withdraw(_) => None,
        }
    }
}

/// A question that is due although the caller has said nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SilentStep {
    Ask(ConsentStepKind),
    /// The request again, in place of the rest of the question that is playing.
    ReplaceRequest,
}

/// The last reply, and the number of its words that have played.
type LastReply<'a> = Option<(&'a str, u32)>;

impl Consents {
    /// Validates `plan`, which is for step `step_id`, and returns the request that it adds to its reply.
    pub fn build_planned_request(
        &self,
        step_id: StepId,
        plan: &mut Plan,
        view: &CallView,
    ) -> Result<Option<TemplateReply>, String> {
        if plan.closing_actions.iter().any(|action| action.needs_hold) {
            return Err("a closing action must not need a hold".into());
        }
        plan.consent.take_if(|request| request.is_unconfirmed());
        let Some(request) = &plan.consent else {
            return Ok(None);
        };
        let script = Script::new(request).map_err(|error| error.to_string())?;
        if request.is_refused() {
            return Ok(None);
        } else if plan.ending() != Ending::Continue {
            return Err("a plan that asks for consent must not end the call".into());
        }
        let kind =
            (self.speech).limit_requests(ConsentStepKind::Request, request.action.business_key());
        let step = ConsentStep {
            id: ActionId {
                turn: step_id.turn,
                step: step_id.step,
                index: plan.actions.len() as u32,
            },
            kind: kind.into(),
            invites_key: self.is_line_noisy || self.losses.is_line_unreliable(view.frame_count),
            playout_evidence: Some(self.playout.select_evidence(view.frame_count).into()),
            asks_amount: Some(self.needs_amount(view)),
            ..Default::default()
        };
        Ok(Some(TemplateReply::new(step, &script)))
    }

    /// Returns whether only the amount in the caller's answer can show that the terms arrived: `tts` gives no word
    /// times, the carrier sends no reports, or they show losses, and a report cannot tell which words those hit.
    fn needs_amount(&self, view: &CallView) -> bool {
        view.lacks_word_times
            || self.playout.select_evidence(view.frame_count) == PlayoutEvidence::None
            || self.losses.is_downlink_unreliable(view.frame_count)
    }

    /// Returns whether the caller has yet to answer a request.
    pub fn is_unanswered(&self, view: &CallView) -> bool {
        self.find_controlling().is_some_and(|consent| {
            !consent.is_refused(false) && consent.decide_verdict(view) == Verdict::Unanswered
        })
    }

    /// Returns whether the open turn has the invited key or the amount, so that no digit can follow.
    pub fn has_complete_number(&self) -> bool {
        self.find_controlling()
            .is_some_and(|PendingConsent { evidence, .. }| {
                evidence.get_open_turn().is_some_and(|answer| {
                    answer.class == PhraseClass::Approval
                        && match evidence.asks_amount() {
                            true => answer.has_amount,
                            false => answer.text.is_empty(),
                        }
                })
            })
    }

    /// Returns whether the open turn has keys, and lacks the "#" that the question asked for.
    pub fn is_terminator_due(&self) -> bool {
        self.find_controlling()
            .is_some_and(|PendingConsent { evidence, .. }| {
                evidence.asks_amount()
                    && evidence.invites_key()
                    && (evidence.get_open_turn())
                        .is_some_and(|answer| answer.keys.ends_with(|key| key != '#'))
            })
    }

    /// Routes the open turn by its final transcripts.
    pub fn route_turn(&self, view: &CallView, last_reply: LastReply) -> Route {
        let Some((consent, script)) = self.find_controlling_script() else {
            return Route::Agent;
        };
        let mut step = ConsentStep {
            id: consent.id,
            kind: ConsentStepKind::Acknowledgement.into(),
            ..Default::default()
        };
        if !consent.is_undecided() || consent.is_refused(false) {
            let is_acknowledged =
                (consent.evidence.get_open_turn()).is_some_and(|turn| match turn.class {
                    // Only the agent can answer a refusal of an action that the tool already has.
                    PhraseClass::Refusal => consent.stage != Stage::Sent,
                    class => class != PhraseClass::Other,
                });
            return match is_acknowledged {
                true => Route::Template(TemplateReply::new(step, script)),
                false => Route::Agent,
            };
        }
        let is_deferral = consent.evidence.is_deferral();
        match consent.decide_verdict(view) {
            Verdict::Other => {
                let mut result = consent.build_result(match is_deferral {
                    true => ActionStatus::Parked,
                    false => ActionStatus::Withdrawn,
                });
                result.spoken_text = consent.render_outcome(&result);
                return Route::Withdraw(result);
            }
            Verdict::Unanswered | Verdict::Unclear(_) => {
                let question = self.build_question(ConsentStepKind::Request, view, last_reply);
                return question.map_or(Route::Agent, Route::Template);
            }
            Verdict::Refused => {}
            verdict => {
                step.is_deferral = is_deferral.then_some(true);
                if matches!(verdict, Verdict::Holding { .. })
                    && consent.evidence.get_last_sent_frame().is_none()
                {
                    step.set_kind(ConsentStepKind::Announcement);
                }
            }
        }
        Route::Template(TemplateReply::new(step, script))
    }

    /// Returns what to ask if the request, the hold or the release has failed while the caller said nothing.
    pub fn find_silent_step(&self, view: &CallView) -> Option<SilentStep> {
        let consent = (self.find_controlling()).filter(|consent| !consent.is_refused(false))?;
        let request = SilentStep::Ask(ConsentStepKind::Request);
        match consent.decide_verdict(view) {
            _ if consent.stage != Stage::Deciding => {
                consent.has_release_timed_out(view.now).then_some(request)
            }
            Verdict::Unclear(_) => Some(request),
            Verdict::Unanswered if is_question_void(&consent.evidence) => {
                Some(SilentStep::ReplaceRequest)
            }
            Verdict::Holding { .. } if consent.is_report_overdue(view, &self.playout) => {
                Some(request)
            }
            Verdict::Holding {
                end_frame: Some(frame),
            } if is_confirmation_overdue(view, frame) => {
                Some(SilentStep::Ask(ConsentStepKind::KeyRequest))
            }
            _ => None,
        }
    }

    /// Builds a repetition of the open request, or after the release has timed out, the question whether to send it later.
    pub fn build_question(
        &self,
        kind: ConsentStepKind,
        view: &CallView,
        last_reply: LastReply,
    ) -> Option<TemplateReply> {
        let (consent, script) = self.find_controlling_script()?;
        let evidence = &consent.evidence;
        let kind = (self.speech).limit_requests(kind, consent.action.business_key());
        let is_deferral = evidence.is_deferral() || consent.stage != Stage::Deciding;
        let playout_evidence = match is_deferral {
            // The terms are approved, so nothing depends on when this arrives.
            true => PlayoutEvidence::Position,
            false => self.playout.select_evidence(view.frame_count),
        };
        let is_request = kind == ConsentStepKind::Request;
        let omits_terms = is_request
            && !is_deferral
            && can_omit_terms(evidence)
            && playout_evidence == consent.playout_evidence;
        let step = ConsentStep {
            id: consent.id,
            kind: kind.into(),
            invites_key: match kind {
                // A key that arrives by signalling confirms no silence, and speech does.
                ConsentStepKind::KeyRequest => !evidence.is_key_request_answered_by_key(),
                _ => {
                    omits_terms
                        || evidence.invites_key()
                        || self.is_line_noisy
                        || self.losses.is_line_unreliable(view.frame_count)
                        // Only the holder of the telephone can press a key.
                        || evidence.get_turns().iter().any(|turn| turn.has_other_voice || !turn.keys.is_empty())
                }
            },
            omits_terms: omits_terms.then_some(true),
            playout_evidence: Some(playout_evidence.into()),
            asks_amount: Some(!is_deferral && self.needs_amount(view)),
            is_deferral: is_deferral.then_some(true),
            ..Default::default()
        };
        let mut reply = TemplateReply::new(step, script);
        if is_request
            && !omits_terms
            && let Some(preface) = find_unheard_preface(script, last_reply)
        {
            reply.prepend_sentence(&preface);
        }
        // Only the announcement commits an answer without a new request.
        let is_announced = consent.stage == Stage::Deciding
            && evidence.get_turns().len() > usize::from(evidence.get_open_turn().is_some());
        if omits_terms || (is_announced && kind != ConsentStepKind::KeyRequest) {
            reply.prepend_sentence(&script.render(Template::Interrupted));
        }
        Some(reply)
    }

    fn find_controlling_script(&self) -> Option<(&PendingConsent, &Script)> {
        let consent = self.find_controlling()?;
        Some((consent, consent.script.as_ref()?))
    }
}

/// Returns the sentences before the last request that have not played in full. They may say what it is about.
fn find_unheard_preface(script: &Script, last_reply: LastReply) -> Option<String> {
    let (text, heard_count) = last_reply?;
    let request = [Template::Instruction, Template::Terms].map(|part| script.render(part));
    let (preface, _) = text.rsplit_once(&request.join(" "))?;
    let words = Vec::from_iter(preface.split_whitespace());
    let heard_words =
        (words.get(..heard_count as usize)).filter(|heard| heard.len() < words.len())?;
    let last_end = heard_words
        .iter()
        .rposition(|word| word.ends_with(['.', '?', '!']));
    Some(words[last_end.map_or(0, |index| index + 1)..].join(" "))
}
