//! Checks of the log's internal promises.
//!
//! A bug in the log seldom reaches a caller, because the client resends unacknowledged frames and
//! the third replica usually has a copy. These checks fail at the first broken step instead.

use std::collections::BTreeMap;

use kiln_log::LogLength;
use kiln_protocol::record::{Record, record};
use kiln_protocol::{CallId, ZONE_COUNT};

use crate::environment::Environment;
use crate::world::Node;
use crate::{NodeKind, Outcome, TraceEvent};

struct TermHistory {
    owner: NodeKind,
    /// The prefix that the owner took over from earlier terms.
    adopted: LogLength,
    /// The longest prefix that the owner regarded as durable.
    durable: LogLength,
}

#[derive(Default)]
struct CallHistory {
    terms: BTreeMap<u32, TermHistory>,
    /// The fewest entries that any replica had while its last term was the key.
    shortest_entry_counts: BTreeMap<u32, u32>,
    /// The records that the trace shows as durable.
    traced_record_count: u32,
    /// The records on each replica.
    stored_record_counts: [u32; ZONE_COUNT as usize],
}

#[derive(Default)]
pub(crate) struct LogInvariant {
    calls: BTreeMap<CallId, CallHistory>,
    /// The version of the group table that has been checked.
    table_version: u64,
}

impl LogInvariant {
    /// Traces the records that became durable in the step in which their controller dropped the call.
    pub fn trace_last_records(&self, call_id: CallId, record_count: u32, outcome: &mut Outcome) {
        let Some(history) = self.calls.get(&call_id) else {
            return;
        };
        let Some((&term, last)) = history.terms.last_key_value() else {
            return;
        };
        let time = outcome
            .trace
            .iter()
            .map(|entry| entry.time)
            .max()
            .unwrap_or_default();
        outcome.trace.extend(
            (history.traced_record_count..record_count).map(|record_index| crate::TraceEntry {
                time,
                node: last.owner,
                event: TraceEvent::RecordDurable {
                    call_id,
                    term,
                    record_index,
                },
            }),
        );
    }

    /// Checks the state after a step of node `kind`.
    pub(crate) fn check_step(
        &mut self,
        kind: NodeKind,
        nodes: &[Node],
        environment: &mut Environment,
    ) {
        let Some(process) = &nodes[kind.index()].process else {
            return;
        };
        for (call_id, term, length) in process
            .get_writer()
            .into_iter()
            .flat_map(|writer| writer.list_durable_logs())
        {
            let history = self.calls.entry(call_id).or_default();
            let first_state = TermHistory {
                owner: kind,
                adopted: if term == 1 {
                    LogLength::default()
                } else {
                    length
                },
                durable: length,
            };
            let TermHistory { owner, durable, .. } =
                history.terms.entry(term).or_insert(first_state);
            if *owner != kind {
                environment.outcome.add_failure(
                    "log_two_owners",
                    format!("{owner} and {kind} own term {term} of call {call_id}"),
                );
            }
            *durable = length;
            for record_index in history.traced_record_count..length.record_count {
                environment.record_event(
                    kind,
                    TraceEvent::RecordDurable {
                        call_id,
                        term,
                        record_index,
                    },
                );
            }
            history.traced_record_count = history.traced_record_count.max(length.record_count);
            check_quorum(call_id, history, nodes, environment);
        }
        if matches!(kind, NodeKind::LogHost(_) | NodeKind::PoolReplica(..))
            && std::mem::replace(&mut self.table_version, environment.pool.table.version)
                != self.table_version
        {
            self.calls
                .keys()
                .for_each(|&call_id| check_listed(call_id, environment));
        }
        if let (Some(zone), Some((replica, _))) = (kind.zone(), process.get_replica()) {
            for (&call_id, history) in &mut self.calls {
                let Some(head) = replica.get_log_head(call_id) else {
                    continue;
                };
                let shortest = history
                    .shortest_entry_counts
                    .entry(head.0)
                    .or_insert(u32::MAX);
                *shortest = head.1.entry_count().min(*shortest);
                if std::mem::replace(
                    &mut history.stored_record_counts[zone as usize],
                    head.1.record_count,
                ) < head.1.record_count
                {
                    environment.record_event(kind, TraceEvent::RecordStored);
                }
                check_quorum(call_id, history, nodes, environment);
            }
        }
    }

    /// Checks that the archived log holds what each term's owner regarded as durable, before the
    /// start of any later term.
    pub(crate) fn check_archived_log(
        &self,
        call_id: CallId,
        records: &[Record],
        frame_count: u32,
        outcome: &mut Outcome,
    ) {
        let Some(history) = self.calls.get(&call_id) else {
            return;
        };
        let term_starts =
            records
                .iter()
                .zip(0..)
                .filter_map(|(record, record_count)| match &record.kind {
                    Some(record::Kind::TermStarted(start)) => Some((
                        start.term,
                        LogLength {
                            frame_count: record.frame_count,
                            record_count,
                        },
                    )),
                    _ => None,
                });
        for (
            &term,
            TermHistory {
                owner,
                adopted,
                durable,
            },
        ) in &history.terms
        {
            // Such a log would win a later takeover over one that has every durable entry.
            if let Some(entry_count) = history
                .shortest_entry_counts
                .get(&term)
                .filter(|count| **count < adopted.entry_count())
            {
                let evidence = format!(
                    "call {call_id}: a replica had {entry_count} entries in term {term}, which adopted {adopted:?}"
                );
                outcome.add_failure("log_incomplete_term", evidence);
            }
            let whole_log = LogLength {
                frame_count,
                record_count: records.len() as u32,
            };
            let kept = term_starts
                .clone()
                .find(|start| start.0 > term)
                .map_or(whole_log, |start| start.1);
            let has_own_record = durable.record_count > adopted.record_count;
            let has_term = term == 1 || term_starts.clone().any(|start| start.0 == term);
            if (has_own_record && !has_term)
                || kept.frame_count < durable.frame_count
                || kept.record_count < durable.record_count
            {
                let evidence = format!(
                    "call {call_id}: {owner} had {durable:?} durable in term {term}, but the archive has {kept:?} up to that term"
                );
                outcome.add_failure("log_truncated", evidence);
            }
        }
    }
}

/// Checks that readers find a call with a durable entry, in its group or in the archive.
fn check_listed(call_id: CallId, environment: &mut Environment) {
    if !environment.pool.is_listed(call_id.log_group())
        && !environment.archive.has_manifest(call_id).unwrap_or(false)
    {
        let evidence = format!(
            "call {call_id} at {:?}: {:?}",
            environment.get_elapsed_time(),
            environment.pool.table
        );
        environment
            .outcome
            .add_failure("log_group_retired", evidence);
    }
}

/// Checks that no two voting replicas, which could form a quorum, both lack a durable entry.
fn check_quorum(
    call_id: CallId,
    history: &CallHistory,
    nodes: &[Node],
    environment: &mut Environment,
) {
    let Some((&term, &TermHistory { durable, .. })) = history.terms.last_key_value() else {
        return;
    };
    check_listed(call_id, environment);
    let mut heads = [None; ZONE_COUNT as usize];
    for (replica, key) in nodes
        .iter()
        .filter_map(|node| node.process.as_ref()?.get_replica())
    {
        if key.group == call_id.log_group() && environment.pool.has_slot(key) {
            heads[key.get_zone() as usize] = replica.get_log_head(call_id);
        }
    }
    let lacks_entry = |(last_term, length): &&(u32, LogLength)| {
        (*last_term, length.entry_count()) < (term, durable.entry_count())
    };
    if heads.iter().flatten().filter(lacks_entry).count() >= 2
        && !environment.archive.has_manifest(call_id).unwrap_or(false)
    {
        let time = environment.get_elapsed_time();
        let evidence = format!(
            "call {call_id} at {time:?}: {durable:?} is durable in term {term}, but the replicas have {heads:?}"
        );
        environment.outcome.add_failure("log_no_quorum", evidence);
    }
}
