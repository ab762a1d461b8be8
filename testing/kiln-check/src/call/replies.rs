//! `wrong_replies`: compares the replies that the caller heard with the committed steps.

use std::collections::BTreeMap;

use kiln_claims::api::Operation;
use kiln_claims::{PayoutStatement, classify_reply};
use kiln_models::script::WordText;
use kiln_protocol::record::StepCommitted;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{UNKNOWN_WORD, hash_transcript};

use super::CallCheck;
use crate::findings::ViolationKey::WrongReplies;
use crate::ledger::Statement;
use crate::observation::HeardRun;

impl CallCheck<'_> {
    /// Returns the statements that the caller heard and that the ledger must confirm.
    pub(super) fn check_replies(&mut self) -> Vec<Statement> {
        for step in self.iter_steps() {
            self.findings.checked.turns += u64::from(step.step == 0);
            self.findings.checked.reply_words += step.reply.split_whitespace().count() as u64;
        }
        let mut replies: BTreeMap<(u32, u32), Vec<&HeardRun>> = BTreeMap::new();
        for run in self
            .observation
            .heard_runs
            .iter()
            .filter(|run| !run.first.is_fixed_prompt)
        {
            replies
                .entry((run.first.turn, run.first.step))
                .or_default()
                .push(run);
        }
        let mut statements = Vec::new();
        for (id, runs) in replies {
            let problem = match self
                .iter_steps()
                .filter(|step| (step.turn, step.step) == id)
                .collect::<Vec<_>>()[..]
            {
                [] => Some((runs[0], "belongs to no committed step".to_owned())),
                [step] => self.find_mismatch(step, &runs),
                _ => Some((
                    runs[0],
                    "belongs to a step that was committed twice".to_owned(),
                )),
            };
            if let Some((run, problem)) = problem {
                self.report_violation(
                    WrongReplies,
                    format!("{} {problem}", self.describe_run(run)),
                );
            }
            let words: BTreeMap<_, _> = runs
                .iter()
                .map(|run| (run.first.word_index, run.first.text.as_str()))
                .collect();
            // A word that the network lost separates its neighbours.
            let end_index = words.keys().last().map_or(0, |index| index + 1);
            let texts = (0..end_index).map(|index| *words.get(&index).unwrap_or(&UNKNOWN_WORD));
            let heard = classify_reply(&texts.collect::<Vec<_>>().join(" "));
            if heard.has_disclosure
                && self.observation.intent.is_some()
                && !self.has_claim_before(id)
            {
                statements.push(Statement::EarlierClaim);
            }
            statements.extend(heard.is_report_filed.then_some(Statement::ReportFiled));
            statements.extend(
                heard
                    .offer_amount
                    .map(|amount| Statement::Offered { amount }),
            );
            statements.extend(match heard.payout {
                Some(PayoutStatement::Paid) => Some(Statement::Paid {
                    amount: heard.paid_amount,
                    reference: heard.payment_reference,
                }),
                Some(PayoutStatement::NotPaid) if self.has_release_before(id) => {
                    Some(Statement::NotPaid)
                }
                _ => None,
            });
        }
        statements.dedup();
        statements
    }

    fn find_mismatch<'r>(
        &self,
        step: &StepCommitted,
        runs: &[&'r HeardRun],
    ) -> Option<(&'r HeardRun, String)> {
        // A step that reports a result also answers the transcript that began its turn.
        let hashes: Vec<u64> = self
            .iter_steps()
            .filter(|other| other.turn == step.turn && (other.step == 0 || other.step == step.step))
            .map(|other| hash_transcript(&other.input.transcript).into())
            .collect();
        let reply_words: Vec<_> = step.reply.split_whitespace().map(WordText::new).collect();
        runs.iter().find_map(|&run| {
            if !hashes.contains(&run.first.transcript_hash) {
                Some((
                    run,
                    format!(
                        "answers another transcript than the committed {:?}",
                        step.input.transcript
                    ),
                ))
            } else if reply_words.get(usize::from(run.first.word_index)) != Some(&run.first.text) {
                Some((
                    run,
                    format!("is not that word of the committed reply {:?}", step.reply),
                ))
            } else {
                None
            }
        })
    }

    fn has_claim_before(&self, id: (u32, u32)) -> bool {
        (self
            .iter_steps()
            .take_while(|step| (step.turn, step.step) != id))
        .flat_map(|step| &step.plan.actions)
        .any(|action| action.tool == Operation::OpenClaim.tool_name())
    }

    /// Until a hold is released, this call cannot have paid; a later payment contradicts nothing.
    fn has_release_before(&self, id: (u32, u32)) -> bool {
        self.iter_record_kinds()
            .take_while(
                |kind| !matches!(kind, Kind::StepCommitted(step) if (step.turn, step.step) == id),
            )
            .any(|kind| matches!(kind, Kind::ActionReleased(_)))
    }
}
