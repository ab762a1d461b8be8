//! A pool replica's requests to the group table. Each takes effect, and is answered, after a delay.

use kiln_log::{ReplicaId, SlotHolder, SlotReport, SlotUpdate};
use kiln_protocol::Timestamp;
use rand::Rng;

use super::Context;
use crate::Action;
use crate::environment::DiskKey;
use crate::log_pool::get_host_id;

enum Exchange {
    Idle,
    Requested(SlotReport),
    Answered(Option<SlotUpdate>),
}

pub(super) struct SlotClient {
    pub(super) holder: SlotHolder,
    group: u16,
    had_slot: bool,
    exchange: Exchange,
    last_report: SlotReport,
    pub(super) deadline: Timestamp,
}

impl SlotClient {
    pub(super) fn new(context: &mut Context, id: ReplicaId, key: DiskKey) -> Self {
        let process_id = context.environment.rng.random();
        Self {
            holder: SlotHolder::new(
                id,
                get_host_id(key.host),
                process_id,
                context.node.to_string(),
            ),
            group: id.group,
            had_slot: false,
            exchange: Exchange::Idle,
            last_report: SlotReport::default(),
            deadline: Timestamp::ZERO,
        }
    }

    /// Sends `report` when it has changed or a second has passed. Returns an answer that has arrived.
    pub(super) fn poll_answer(
        &mut self,
        context: &mut Context,
        report: SlotReport,
    ) -> Option<Option<SlotUpdate>> {
        let is_changed = matches!(self.exchange, Exchange::Idle) && report != self.last_report;
        if context.now < self.deadline && !is_changed {
            return None;
        }
        let environment = &mut *context.environment;
        let max_delay_us = if environment.rng.random_bool(0.05) {
            1_500_000
        } else {
            50_000
        };
        self.deadline = context.now + environment.draw_delay(1000..max_delay_us);
        match std::mem::replace(&mut self.exchange, Exchange::Idle) {
            Exchange::Idle => {
                (self.exchange, self.last_report) = (Exchange::Requested(report), report)
            }
            Exchange::Requested(report) => {
                let is_available = !environment
                    .faults
                    .has_fault(context.node, Action::ArchiveOutage);
                if is_available || environment.rng.random_bool(0.1) {
                    let result = self.holder.exchange_state(&environment.archive, report);
                    environment.pool.refresh_table(&environment.archive);
                    if matches!(result, Ok(None))
                        && std::mem::take(&mut self.had_slot)
                        && environment.pool.find_group(self.group).is_some()
                    {
                        environment.outcome.coverage.add_count("pool.handovers", 1);
                    }
                    self.had_slot |= matches!(result, Ok(Some(_)));
                    if is_available {
                        self.exchange =
                            Exchange::Answered(result.expect("the archive is in memory"));
                    }
                }
            }
            Exchange::Answered(update) => {
                self.deadline = context.now + environment.draw_delay(900_000..1_100_000);
                return Some(update);
            }
        }
        None
    }
}
