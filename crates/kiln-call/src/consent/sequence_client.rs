//! Repeats a call's appends to the sequences of business keys, one at a time.

use kiln_protocol::Timestamp;
use kiln_protocol::sequence::Append;

use crate::timing::{Wakeup, to_duration};
use crate::{Context, Output};

/// The timeout doubles after each round of the zones.
const MIN_TIMEOUT_MS: u32 = 500;
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct SequenceClient(Option<Box<PendingAppend>>);

#[derive(Debug)]
struct PendingAppend {
    append: Append,
    attempt_count: u32,
    deadline: Timestamp,
}

impl SequenceClient {
    /// Sends `append` if it is new or overdue, and abandons any other.
    pub fn drive_append(
        &mut self,
        append: Option<Append>,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        if self.0.as_ref().map(|pending| &pending.append) != append.as_ref() {
            self.0 = append.map(|append| {
                Box::new(PendingAppend {
                    append,
                    attempt_count: 0,
                    deadline: context.now,
                })
            });
        }
        let Some(pending) = &mut self.0 else {
            return;
        };
        while wakeup.has_passed(pending.deadline, context.now) {
            let attempt = pending.attempt_count;
            context.metrics.sequence_retries += u64::from(attempt > 0);
            context.outputs.push(Output::AppendToSequence {
                append: Box::new(pending.append.clone()),
                attempt,
            });
            let round = attempt / kiln_protocol::ZONE_COUNT;
            pending.deadline =
                context.now + to_duration(MIN_TIMEOUT_MS << round.min(MAX_DOUBLING_COUNT));
            pending.attempt_count += 1;
        }
    }

    pub fn is_pending(&self, append: &Append) -> bool {
        self.0
            .as_ref()
            .is_some_and(|pending| pending.append == *append)
    }

    /// Ends the retries of the pending append.
    pub fn finish_append(&mut self) {
        self.0 = None;
    }
}
