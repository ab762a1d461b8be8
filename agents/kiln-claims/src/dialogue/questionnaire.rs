//! Asks the insurer's own questions about a new claim or report, and files the answers as fields.
//!
//! An answer sets a field, and at most queues a transfer. Its turn is still applied as free speech, so an
//! objection in it counts, and it never settles a confirmation.

use kiln_agent::spoken::Currency;
use kiln_agent::{Action, AnswerKind, HeardHistory, Trigger};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::confirmation::Answer as ClosedAnswer;
use super::limits::MAX_UNCLEAR_ANSWER_COUNT;
use super::state::{Notice, Phase, Request};
use super::{Step, build_action};
use crate::api::{FieldUpdate, Operation, is_default};
use crate::interpreter::Intent;
use crate::language::{Rule, Text, Utterance};
use crate::questions::{Answer, AnswerContext, Kind, Question};

const MAX_TEXT_ANSWER_BYTES: usize = 500;
/// A turn with a request and at most this many words of content is no answer to a question for text.
const MAX_REQUEST_WORDS: usize = 3;

/// The progress of the questions about one claim or report.
///
/// It names a question by its digest, so a worker whose question differs reads no answer to it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Questionnaire {
    /// `None` for a report.
    claim_index: Option<usize>,
    /// The fields and their values, in the order of the answers.
    pub answers: Vec<(String, Value)>,
    /// The first `answers` that the claims system has been sent.
    sent_count: usize,
    /// The open question.
    #[serde(skip_serializing_if = "is_default")]
    question: Option<OpenQuestion>,
    /// The digest of the question that the last turn answered, which the next may correct.
    #[serde(skip_serializing_if = "is_default")]
    answered_digest: Option<u32>,
    /// The response to the last answer.
    #[serde(skip_serializing_if = "is_default")]
    pub response: String,
    #[serde(skip_serializing_if = "is_default")]
    ambiguous_no: Option<AmbiguousNo>,
}

/// A bare no that may deny a read-back or answer the question after it. The agent asks whether the read-back is right.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct AmbiguousNo {
    /// The value that was read back. Its question is open again.
    value: Value,
    /// The digest of the next question, and the no as its value. `None` after "Anything else?".
    next_answer: Option<(u32, Value)>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct OpenQuestion {
    digest: u32,
    is_heard: bool,
    unclear_count: u8,
}

impl<'a> Step<'a> {
    /// Queues the questions about the claim at `claim_index`, or about a report.
    pub(super) fn start_questionnaire(&mut self, claim_index: Option<usize>) {
        let state = &*self.state;
        let previous_index = state
            .questionnaire
            .as_ref()
            .map(|previous| previous.claim_index);
        if self.definition.questions.is_empty()
            || state.requests.contains(&Request::Transfer)
            || previous_index == Some(claim_index)
        {
            return;
        }
        // The answers about a report belong to the claim that replaces it.
        let answers = match previous_index {
            Some(None) => self.state.questionnaire.take().unwrap_or_default().answers,
            _ => Vec::new(),
        };
        self.send_answers();
        self.state.questionnaire = Some(Questionnaire {
            claim_index,
            answers,
            ..Questionnaire::default()
        });
        self.state.add_request(Request::Questions);
    }

    fn find_next_question(&self) -> Option<&'a Question> {
        self.definition
            .questions
            .find_next(&self.state.questionnaire.as_ref()?.answers)
    }

    /// Returns `None` if no question is left.
    pub(super) fn serve_questions(&mut self) -> Option<Phase> {
        let digest = self.find_next_question()?.compute_digest();
        let question = &mut self.state.questionnaire.as_mut()?.question;
        question.take_if(|question| question.digest != digest);
        question.get_or_insert(OpenQuestion {
            digest,
            ..OpenQuestion::default()
        });
        Some(Phase::Question)
    }

    pub(super) fn render_prompt(&self) -> Option<(String, AnswerKind)> {
        let question = self.find_next_question()?;
        let questionnaire = self.state.questionnaire.as_ref()?;
        if questionnaire.ambiguous_no.is_some() {
            let prompt = self.render_confirmation(&questionnaire.response);
            return Some((prompt, AnswerKind::YesNo));
        }
        let answer_kind = match question.kind {
            Kind::YesNo => AnswerKind::YesNo,
            Kind::Text => AnswerKind::Description,
            _ => AnswerKind::Open,
        };
        Some((
            question.prompt.get_text(self.language.get_tag()).into(),
            answer_kind,
        ))
    }

    /// Returns the open question, if this turn can be its answer.
    fn find_heard_question(&mut self) -> Option<&'a Question> {
        let is_open = self.state.phase == Phase::Question && self.state.partial_number.is_none();
        let open = self
            .state
            .questionnaire
            .as_ref()?
            .question
            .as_ref()
            .filter(|_| is_open)?;
        let question = self.definition.questions.find_by_digest(open.digest)?;
        // She may answer over the prompt's last third.
        let prompt = question.prompt.get_text(self.language.get_tag());
        let words = Vec::from_iter(prompt.split_whitespace());
        let start = words[..(2 * words.len()).div_ceil(3)].join(" ");
        let is_heard = match question.kind {
            // A yes after a pause or "Are you still there?" answers that.
            Kind::YesNo => self.is_question_heard(&start, prompt),
            _ => open.is_heard || self.input.has_heard(&start),
        };
        self.state
            .questionnaire
            .as_mut()?
            .question
            .as_mut()?
            .is_heard = is_heard;
        is_heard.then_some(question)
    }

    /// Applies the turn to the last answer or the open question. Returns whether it is an answer, and then
    /// removes from `intents` those that only misread it.
    pub(super) fn apply_answer(
        &mut self,
        intents: &mut Vec<Intent>,
        utterance: &Utterance,
    ) -> bool {
        let Some(questionnaire) = &mut self.state.questionnaire else {
            return false;
        };
        let answered = (questionnaire.answered_digest.take())
            .and_then(|digest| self.definition.questions.find_by_digest(digest));
        let ambiguous_no = questionnaire.ambiguous_no.take();
        let open = self.find_heard_question();
        let is_about_last_answer = match ambiguous_no {
            Some(no) => open.is_some_and(|question| self.settle_read_back(question, no, utterance)),
            None => answered.is_some_and(|question| {
                self.apply_bare_no(question, open, intents, utterance)
                    || self.apply_correction(question, open.is_some(), intents, utterance)
            }),
        };
        if !is_about_last_answer {
            let Some(question) = open else {
                return false;
            };
            let Some(answer) = self.find_value(question, intents, utterance) else {
                self.count_missed_answer(question, intents);
                return false;
            };
            self.record_answer(question, answer);
            if question.kind == Kind::Text && !utterance.matches(Rule::FurtherClaim) {
                intents.retain(|intent| !matches!(intent, Intent::Loss(_) | Intent::Goodbye));
            }
        }
        intents.retain(|intent| !matches!(intent, Intent::Wait | Intent::Question));
        true
    }

    fn parse_answer(&self, question: &Question, utterance: &Utterance) -> Option<Answer> {
        let currency = self
            .state
            .get_claim()
            .and_then(|known| known.claim.currency);
        let context = AnswerContext {
            today: jiff::Timestamp::now()
                .to_zoned(self.definition.time_zone.clone())
                .date(),
            currency: currency.unwrap_or(Currency::Gbp),
            is_typed: self.input.trigger() == Trigger::Keypad,
        };
        // A star may be meant as a decimal point, and an amount without a hash may be unfinished.
        let keys = &self.input.transcript;
        let is_incomplete = context.is_typed
            && (keys.contains('*') || (question.kind == Kind::Amount && !keys.ends_with('#')));
        question
            .parse_answer(utterance, &context)
            .filter(|_| !is_incomplete)
    }

    fn find_value(
        &self,
        question: &Question,
        intents: &[Intent],
        utterance: &Utterance,
    ) -> Option<Answer> {
        use Intent::{
            ClaimNumber, ClaimReference, Cover, Goodbye, Loss, Note, Payout, Status, Timing,
        };
        let words = 0..utterance.words.len();
        if intents.contains(&Intent::Transfer) && self.input.trigger() == Trigger::Keypad {
            return None;
        } else if utterance.matches(Rule::NoAnswer) {
            return Some(Answer::new(Value::Null, words));
        } else if question.kind == Kind::Text {
            let is_long =
                utterance.count_unmatched_words(&[Rule::FunctionWord]) > MAX_REQUEST_WORDS;
            let is_answer = intents.iter().all(|intent| match intent {
                Loss(_) | Note | ClaimReference(_) => true,
                Goodbye => !utterance.matches(Rule::SmallTalk),
                ClaimNumber | Cover | Payout | Status | Timing => is_long,
                _ => false,
            });
            let is_empty = utterance.is_unintelligible()
                || (utterance.matches(Rule::SmallTalk) && !utterance.matches(Rule::LeadingNo));
            return (is_answer && !is_empty)
                .then(|| Answer::new(self.mask_numbers_with(utterance, words, true), 0..0));
        }
        // In "can I be paid today?" and "my bike was stolen yesterday", the value belongs to the request.
        let has_request = intents
            .iter()
            .any(|intent| !matches!(intent, Goodbye | Note));
        self.parse_answer(question, utterance).filter(|answer| {
            !self.input.is_question()
                && (!has_request || is_padding(utterance, 0..answer.range.start))
        })
    }

    /// Returns whether the turn continues, denies or replaces the answer to `question`.
    fn apply_correction(
        &mut self,
        question: &Question,
        is_next_heard: bool,
        intents: &[Intent],
        utterance: &Utterance,
    ) -> bool {
        let word_count = utterance.words.len();
        let answer = match question.kind {
            Kind::Text => {
                let is_interrupted = self.is_continuation();
                let addition = self
                    .find_value(question, intents, utterance)
                    .filter(|_| is_interrupted && !is_next_heard);
                let answers = self
                    .state
                    .questionnaire
                    .iter()
                    .flat_map(|questionnaire| &questionnaire.answers);
                let join_texts = |(start, end): (&Value, Answer)| {
                    Some(format!("{} {}", start.as_str()?, end.value.as_str()?))
                };
                let Some(text) = answers
                    .last()
                    .map(|(_, value)| value)
                    .zip(addition)
                    .and_then(join_texts)
                else {
                    return false;
                };
                Some(Answer::new(text, 0..0))
            }
            // A bare yes or no answers the next question.
            Kind::YesNo => {
                let revision = utterance.iter_matches(Rule::AnswerRevision).next();
                let rest = revision
                    .map(|revision| utterance.get_text(revision.end..word_count))
                    .unwrap_or_default();
                let Some(answer) =
                    self.parse_answer(question, &Utterance::parse(self.language, &rest))
                else {
                    return false;
                };
                Some(answer)
            }
            _ => {
                let answer = self.parse_answer(question, utterance).filter(|answer| {
                    utterance.matches_in(Rule::AnswerCorrection, 0..answer.range.start)
                        && is_padding(utterance, answer.range.end..word_count)
                });
                if answer.is_none() && !utterance.matches(Rule::AnswerDenial) {
                    return false;
                }
                answer
            }
        };
        self.retract_last_answer(utterance);
        answer
            .into_iter()
            .for_each(|answer| self.record_answer(question, answer));
        true
    }

    /// Returns whether the turn is a bare no that follows the read-back of the answer to `question`.
    /// It retracts that answer, and never answers `next_question` by itself.
    fn apply_bare_no(
        &mut self,
        question: &Question,
        next_question: Option<&Question>,
        intents: &[Intent],
        utterance: &Utterance,
    ) -> bool {
        let last_answer = (self.state.questionnaire.as_ref())
            .and_then(|questionnaire| questionnaire.answers.last());
        let is_read_back = matches!(question.kind, Kind::Date | Kind::FutureDate | Kind::Amount);
        let is_bare_no = intents.is_empty()
            && utterance.matches(Rule::PlainNo)
            && !utterance.matches(Rule::AnswerDenial);
        let Some((_, value)) =
            last_answer.filter(|(_, value)| is_read_back && is_bare_no && !value.is_null())
        else {
            return false;
        };
        let next_answer = next_question.and_then(|next| {
            let answer = self.find_value(next, intents, utterance)?;
            Some((next.compute_digest(), answer.value))
        });
        let idle_question = self.language.get_text(Text::IdleQuestion);
        let is_ambiguous = next_answer.is_some() || self.input.has_heard_before_turn(idle_question);
        let ambiguous_no = is_ambiguous.then(|| AmbiguousNo {
            value: value.clone(),
            next_answer,
        });
        self.retract_last_answer(utterance);
        let questionnaire = self.state.questionnaire.get_or_insert_default();
        questionnaire.ambiguous_no = ambiguous_no;
        questionnaire.question = Some(OpenQuestion {
            digest: question.compute_digest(),
            is_heard: true,
            unclear_count: 0,
        });
        true
    }

    /// Returns whether the turn confirms or denies the read-back of the answer to `question`. After a yes, `no` answers the next question.
    fn settle_read_back(
        &mut self,
        question: &Question,
        no: AmbiguousNo,
        utterance: &Utterance,
    ) -> bool {
        let statement = (self.state.questionnaire.as_ref()).map(|open| open.response.clone());
        let rules = (Rule::ContactYes, Rule::PlainNo);
        match self.judge_answer(statement, rules, utterance) {
            ClosedAnswer::Yes => {}
            ClosedAnswer::No => return true,
            ClosedAnswer::Unclear | ClosedAnswer::Void => return false,
        }
        let words = 0..utterance.words.len();
        self.record_answer(question, Answer::new(no.value, words));
        let next_question = self.find_next_question();
        if let Some((next, (digest, value))) = next_question.zip(no.next_answer)
            && next.compute_digest() == digest
        {
            self.record_answer(next, Answer::new(value, 0..0));
        } else {
            self.close_last_answer();
        }
        true
    }

    /// Removes the last answer and the transfer that it caused, because of `utterance`.
    fn retract_last_answer(&mut self, utterance: &Utterance) {
        if let Some(questionnaire) = &mut self.state.questionnaire {
            questionnaire.answers.pop();
            questionnaire.sent_count = questionnaire.sent_count.min(questionnaire.answers.len());
        }
        if self
            .state
            .transfer
            .take_if(|transfer| transfer.desk.is_some())
            .is_some()
        {
            self.state
                .remove_requests(|request| *request == Request::Transfer);
        }
        self.state.add_request(Request::Questions);
        self.output
            .notices
            .retain(|notice| *notice != Notice::Answer);
        self.output.answer_word_count = utterance.words.len();
    }

    /// Explains how to answer, and leaves the field unknown after [`MAX_UNCLEAR_ANSWER_COUNT`] turns.
    fn count_missed_answer(&mut self, question: &Question, intents: &[Intent]) {
        let open = (self.state.questionnaire.as_mut())
            .and_then(|questionnaire| questionnaire.question.as_mut());
        let is_suspended = intents
            .iter()
            .any(|intent| matches!(intent, Intent::Wait | Intent::Emergency));
        let Some(open) = open.filter(|_| !is_suspended) else {
            return;
        };
        open.unclear_count += 1;
        if open.unclear_count >= MAX_UNCLEAR_ANSWER_COUNT {
            return self.record_answer(question, Answer::new(Value::Null, 0..0));
        }
        self.output.remark = match question.kind {
            _ if intents.contains(&Intent::Repeat) => None,
            _ if !intents.is_empty() => Some(Text::QuestionFirst),
            Kind::YesNo => Some(Text::AnswerHint),
            Kind::Date | Kind::FutureDate => Some(Text::DateHint),
            Kind::Amount => Some(Text::AmountHint),
            Kind::Choice => Some(Text::ChoiceHint),
            Kind::Text => Some(Text::Unintelligible),
        };
    }

    fn record_answer(
        &mut self,
        question: &Question,
        Answer {
            mut value,
            range,
            echo,
        }: Answer,
    ) {
        let (language, follow_up) = (self.language, question.find_follow_up(&value));
        if let Value::String(text) = &mut value {
            text.truncate(text.floor_char_boundary(MAX_TEXT_ANSWER_BYTES));
        }
        self.output.remark = echo.is_some().then_some(Text::NextQuestion);
        let sentence = follow_up.and_then(|follow_up| follow_up.say.as_ref());
        let sentences = Vec::from_iter(
            echo.as_deref()
                .into_iter()
                .chain(sentence.map(|sentence| sentence.get_text(language.get_tag()))),
        );
        let questionnaire = self.state.questionnaire.get_or_insert_default();
        questionnaire.response = match sentences[..] {
            [] if value.is_null() => language.get_text(Text::AnswerSkipped).into(),
            [] => language.get_text(Text::Thanks).into(),
            _ => sentences.join(" "),
        };
        (questionnaire.question, questionnaire.answered_digest) =
            (None, Some(question.compute_digest()));
        questionnaire.answers.push((question.field.clone(), value));
        self.output.answer_word_count = self.output.answer_word_count.max(range.len());
        self.record_progress();
        self.add_notice(Notice::Answer);
        if let Some(desk) = follow_up.and_then(|follow_up| follow_up.transfer.clone()) {
            self.drop_requests_except(|request| {
                matches!(
                    request,
                    Request::Policy(_)
                        | Request::Note(..)
                        | Request::Cancellation(_)
                        | Request::Claim(_)
                )
            });
            self.state.request_transfer(
                &format!("The answer to `{}` needs this desk", question.field),
                Some(desk),
            );
        }
    }

    /// Sends the answers once no question is open and the last cannot be corrected, so that a field has one value.
    pub(super) fn send_final_answers(&mut self, is_ending: bool) {
        let is_correctable = (self.state.questionnaire.as_ref())
            .is_some_and(|questionnaire| questionnaire.answered_digest.is_some());
        let is_open = is_correctable || self.state.requests.contains(&Request::Questions);
        // A step with an action cannot hold its turn.
        if is_ending
            || self.output.consent.is_some()
            || !(is_open || matches!(self.state.phase, Phase::Hold(_)))
        {
            self.send_answers();
        }
    }

    fn send_answers(&mut self) {
        self.output.actions.extend(self.build_field_update());
        if let Some(questionnaire) = &mut self.state.questionnaire {
            questionnaire.sent_count = questionnaire.answers.len();
        }
    }

    /// Builds the action that sends the answers which no earlier one has.
    pub(super) fn build_field_update(&self) -> Option<Action> {
        let questionnaire = self.state.questionnaire.as_ref()?;
        let answers = questionnaire
            .answers
            .get(questionnaire.sent_count..)
            .filter(|answers| !answers.is_empty())?;
        let claim = questionnaire
            .claim_index
            .map(|index| &self.state.claims[index].claim);
        let update = FieldUpdate {
            policy_number: claim
                .map_or(&self.state.policy_number, |claim| &claim.policy_number)
                .clone(),
            caller_number: self.input.caller_number.clone(),
            claim_id: claim.map(|claim| claim.claim_id.clone()),
            fields: answers.iter().cloned().collect(),
        };
        Some(build_action(Operation::SetFields, &update).in_background())
    }

    /// A turn that settles a confirmation ends the time in which the last answer can be corrected.
    pub(super) fn close_last_answer(&mut self) {
        if let Some(questionnaire) = &mut self.state.questionnaire {
            questionnaire.answered_digest = None;
        }
    }
}

fn is_padding(utterance: &Utterance, range: std::ops::Range<usize>) -> bool {
    utterance.mark_matches(&[Rule::AnswerPadding])[range]
        .iter()
        .all(|is_padding| *is_padding)
}
