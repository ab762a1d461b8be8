//! Erasure of recordings and transcripts, on request and after the retention period.

use std::collections::BTreeSet;

use kiln_archive::{LoggedRecord, Manifest};
use kiln_net::read_unix_ms;
use kiln_protocol::dialogue::{Action, ActionId, Plan};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, StepCommitted};
use kiln_protocol::{CallId, Message};
use rayon::prelude::*;
use serde::Serialize;

use crate::index::{CallerNumber, Term};
use crate::search::build_id_bound;
use crate::{Admin, Error};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const EXPIRED_CALLS_PER_QUERY: u32 = 10_000;
const MANIFESTS_PER_CHANGE_LIST: usize = 256;

/// The result of an erasure. It is complete if both of the last two lists are empty.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ErasureReport {
    /// The calls that are now erased.
    pub erased_calls: Vec<CallId>,
    /// Calls that cannot be erased until they are archived.
    pub live_calls: Vec<CallId>,
    /// Log groups without a reachable quorum, which may hold more calls.
    pub unavailable_log_groups: Vec<u16>,
}

impl Admin {
    /// Erases every archived call from `caller`. Tombstones and payment records remain.
    pub fn erase_caller(&self, caller: &str) -> Result<ErasureReport, Error> {
        if CallerNumber(caller) == CallerNumber("") {
            return Err(Error::InvalidRequest("`caller` is empty".to_owned()));
        }
        // A cached listing could omit a call that has just begun.
        *self.live_calls.lock() = None;
        let list = self.find_all_calls(Term::Caller(CallerNumber(caller)))?;
        let mut report = ErasureReport {
            unavailable_log_groups: list.unavailable_log_groups,
            ..ErasureReport::default()
        };
        list.calls
            .iter()
            .try_for_each(|call| self.erase_if_archived(call.id, &mut report))?;
        self.index.refresh()?;
        Ok(report)
    }

    /// Erases one call, if it is archived. Its tombstone and payment record remain.
    pub fn erase_call(&self, call_id: CallId) -> Result<ErasureReport, Error> {
        self.read_log(call_id)?;
        let mut report = ErasureReport::default();
        self.erase_if_archived(call_id, &mut report)?;
        self.index.refresh()?;
        Ok(report)
    }

    /// Erases the calls that started over `retention_days` ago, deletes the packs of that age, and
    /// returns the number of calls erased. Does nothing if no retention period is set.
    pub fn enforce_retention(&self) -> Result<usize, Error> {
        let Some(days) = self.settings.retention_days else {
            return Ok(0);
        };
        let archive = self.reader.archive();
        let cutoff_unix_ms = read_unix_ms().saturating_sub(u64::from(days.get()) * DAY_MS);
        let mut expired_ids = build_id_bound(0)..build_id_bound(cutoff_unix_ms);
        let mut erased_count = 0;
        self.index.refresh()?;
        loop {
            let calls = self.index.find_calls(
                &[Term::Recorded],
                expired_ids.clone(),
                EXPIRED_CALLS_PER_QUERY,
            )?;
            let Some(oldest) = calls.last() else {
                break;
            };
            calls
                .par_chunks(MANIFESTS_PER_CHANGE_LIST)
                .try_for_each(|calls| {
                    let manifests = calls
                        .iter()
                        .filter_map(|call| archive.read_manifest(call.id).transpose());
                    archive.erase_manifests(
                        &manifests.collect::<Result<Vec<Manifest>, _>>()?,
                        read_unix_ms(),
                        keep_payment_records,
                    )
                })?;
            expired_ids.end = oldest.id;
            erased_count += calls.len();
        }
        archive
            .list_packs(0..=cutoff_unix_ms)?
            .into_par_iter()
            .try_for_each(|pack_id| archive.delete_pack(pack_id))?;
        archive.remove_abandoned_packs()?;
        self.index.refresh()?;
        Ok(erased_count)
    }

    /// The audio goes first: until the manifest is replaced, a retry still finds the call.
    fn erase_if_archived(&self, call_id: CallId, report: &mut ErasureReport) -> Result<(), Error> {
        let archive = self.reader.archive();
        match archive.read_manifest(call_id)? {
            Some(manifest) => {
                archive.erase_audio(&manifest)?;
                archive.remove_abandoned_packs()?;
                archive.erase_manifests(&[manifest], read_unix_ms(), keep_payment_records)?;
                report.erased_calls.push(call_id);
            }
            None => report.live_calls.push(call_id),
        }
        Ok(())
    }
}

/// Keeps the close record, and the requests and outcomes of actions with a hold. This is an
/// allow-list, so a new kind of record is erased by default.
fn keep_payment_records(records: &[LoggedRecord]) -> Vec<LoggedRecord> {
    let mut kept_ids = BTreeSet::new();
    let to_key = |id: ActionId| (id.turn, id.step, id.index);
    let redact_record = |logged: &LoggedRecord| {
        let record = Record::decode(logged.body.clone()).ok()?;
        let kind = match record.kind? {
            Kind::StepCommitted(StepCommitted {
                turn,
                step,
                epoch,
                plan,
                ..
            }) if plan.actions.iter().any(|action| action.needs_hold) => {
                let mut actions = plan.actions;
                for (index, action) in (0..).zip(&mut actions) {
                    if action.needs_hold {
                        kept_ids.insert((turn, step, index));
                    } else {
                        *action = Action::default();
                    }
                }
                Kind::StepCommitted(StepCommitted {
                    turn,
                    step,
                    epoch,
                    plan: Plan {
                        actions,
                        ..Default::default()
                    },
                    ..Default::default()
                })
            }
            Kind::ActionReleased(released) if kept_ids.contains(&to_key(released.id)) => {
                Kind::ActionReleased(released)
            }
            Kind::ActionFinished(result) if kept_ids.contains(&to_key(result.id)) => {
                Kind::ActionFinished(result)
            }
            kind @ Kind::CallClosed(_) => kind,
            _ => return None,
        };
        let body = Record {
            kind: Some(kind),
            ..record
        }
        .encode_to_vec()
        .into();
        Some(LoggedRecord { body, ..*logged })
    };
    records.iter().filter_map(redact_record).collect()
}
