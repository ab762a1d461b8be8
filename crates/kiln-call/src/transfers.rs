//! A call's transfers as its log records describe them.

use kiln_protocol::dialogue::{Ending, TransferRequest};
use kiln_protocol::record::TransferStarted;
use kiln_protocol::record::record::Kind;

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct Transfers {
    /// What the plans have said about the pending transfer.
    pub request: TransferRequest,
    /// The attempts of the transfer in progress. The last one has no outcome yet.
    pub attempts: Vec<TransferStarted>,
    pub last_attempt: u32,
    pub last_durable_attempt: u32,
    pub last_announced_attempt: u32,
}

impl Transfers {
    pub fn apply_record(&mut self, kind: &Kind) {
        match kind {
            Kind::StepCommitted(step) if !step.is_abandoned() => {
                let is_transfer = step.plan.ending() == Ending::Transfer;
                if step.step == 0 {
                    // An owner of an earlier release may have continued the dialogue.
                    self.attempts.clear();
                    if !is_transfer || step.input.pending_ending() != Ending::Transfer {
                        self.request = TransferRequest::default();
                    }
                }
                if let Some(request) = step.plan.transfer.clone().filter(|_| is_transfer) {
                    self.request = TransferRequest {
                        desk: request.desk.or(self.request.desk.take()),
                        summary: request.summary.or(self.request.summary.take()),
                    };
                }
            }
            Kind::TransferStarted(started) => {
                self.last_attempt = started.attempt;
                self.attempts.push(started.clone());
            }
            Kind::TransferAnnounced(attempt) => {
                self.last_announced_attempt = self.last_announced_attempt.max(*attempt)
            }
            Kind::TransferFailed(_) => (self.request, self.attempts) = Default::default(),
            _ => {}
        }
    }

    pub fn has_tried_desk(&self, name: &str) -> bool {
        self.attempts.iter().any(|attempt| attempt.desk == name)
    }
}
