//! Runs the [`SlotHolder`] of a pool's replica on a thread of its own.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use kiln_archive::{Archive, GroupTable};
use kiln_net::{Node, read_clock};
use kiln_protocol::Timestamp;

use super::{
    ARCHIVE_ID_FILE, ARCHIVE_TIMEOUT, GroupListing, Identity, MissingGroups, RENEWAL_INTERVAL,
    RETRY_INTERVAL, format_number, write_file,
};
use crate::{Replica, RunError, SlotHolder, SlotReport, SlotUpdate};

/// How often the table is read while the replica's report is unchanged.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Answer = (Option<SlotUpdate>, Option<GroupListing>);

pub(crate) struct PoolMembership {
    reports: Sender<SlotReport>,
    answers: Receiver<Answer>,
    last_report: SlotReport,
    has_joined: bool,
}

impl PoolMembership {
    /// Returns `None` if the process must exit. A disk without the archive's id first waits for its
    /// claim, so that the first claim of a slot precedes every vote in it.
    pub fn spawn(
        identity: Identity,
        host_id: u64,
        archive: Archive,
        node: &Node,
        replica: &mut Replica,
        missing_groups: &mut MissingGroups,
    ) -> Result<Option<Self>, RunError> {
        let address = node.member().address.clone();
        let mut worker = Worker {
            holder: SlotHolder::new(identity.id, host_id, rand::random(), address),
            archive,
            archive_id: identity.archive_id,
            renewal_deadline: Timestamp::ZERO,
            has_failed: false,
        };
        if identity.archive_id.is_none() {
            let update = loop {
                if let Some((update, _)) = worker.exchange_state(SlotReport::default()) {
                    break update;
                }
                if node.is_draining() {
                    return Ok(None);
                }
                thread::sleep(RETRY_INTERVAL);
            };
            let Some(archive_id) = update.and(worker.archive_id) else {
                return Ok(None);
            };
            write_file(
                &identity.directory,
                ARCHIVE_ID_FILE,
                format_number(archive_id),
            )?;
        }
        replica.join_pool(worker.holder.is_first_process(), read_clock());
        let last_report = replica.poll_slot_report(read_clock());
        let ((reports, report_receiver), (answer_sender, answers)) = (channel(), channel());
        (thread::Builder::new().name("membership".to_owned()))
            .spawn(move || worker.run(last_report, &report_receiver, &answer_sender))?;
        let mut membership = Self {
            reports,
            answers,
            last_report,
            has_joined: false,
        };
        // A process that has lost its slot would make its successor recover again.
        let answer = membership.answers.recv_timeout(ARCHIVE_TIMEOUT).ok();
        let has_slot = answer.is_none_or(|answer| {
            membership.apply_answer(answer, replica, missing_groups, read_clock())
        });
        Ok(has_slot.then_some(membership))
    }

    /// Whether the archive is known to be the group's.
    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    /// Exchanges what the table and the replica know. Returns whether the replica still has its slot.
    pub fn update(
        &mut self,
        replica: &mut Replica,
        missing_groups: &mut MissingGroups,
        now: Timestamp,
    ) -> bool {
        while let Ok(answer) = self.answers.try_recv() {
            if !self.apply_answer(answer, replica, missing_groups, now) {
                return false;
            }
        }
        let report = replica.poll_slot_report(now);
        if std::mem::replace(&mut self.last_report, report) != report {
            let _ = self.reports.send(report);
        }
        true
    }

    fn apply_answer(
        &mut self,
        (update, listing): Answer,
        replica: &mut Replica,
        missing_groups: &mut MissingGroups,
        now: Timestamp,
    ) -> bool {
        if let Some(listing) = listing {
            missing_groups.listing = listing;
        }
        self.has_joined = true;
        update
            .map(|update| replica.handle_slot_update(update, now))
            .is_some()
    }
}

struct Worker {
    holder: SlotHolder,
    archive: Archive,
    archive_id: Option<u64>,
    renewal_deadline: Timestamp,
    has_failed: bool,
}

impl Worker {
    fn run(
        mut self,
        mut report: SlotReport,
        reports: &Receiver<SlotReport>,
        answers: &Sender<Answer>,
    ) {
        loop {
            let mut timeout = RETRY_INTERVAL;
            report = reports.try_iter().last().unwrap_or(report);
            if let Some(answer) = self.exchange_state(report) {
                timeout = POLL_INTERVAL;
                let _ = answers.send(answer);
            }
            match reports.recv_timeout(timeout) {
                Ok(latest) => report = latest,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Returns `None` if the archive has failed.
    fn exchange_state(&mut self, report: SlotReport) -> Option<Answer> {
        let result = self.try_exchange_state(report);
        if let (Err(error), false) = (&result, self.has_failed) {
            tracing::warn!(%error, "cannot read the group table");
        }
        self.has_failed = result.is_err();
        result.ok()
    }

    fn try_exchange_state(&mut self, report: SlotReport) -> Result<Answer, kiln_archive::Error> {
        let (archive, now) = (&self.archive, read_clock());
        let is_renewal = now >= self.renewal_deadline;
        if is_renewal {
            // Only the right archive has a table that names this host.
            let archive_id = self.archive_id.map_or_else(|| archive.read_id(), Ok)?;
            archive.verify_id(archive_id)?;
            archive.synchronize_clock()?;
            self.archive_id = Some(archive_id);
        }
        let update = self.holder.exchange_state(archive, report)?;
        if !is_renewal {
            return Ok((update, None));
        }
        self.renewal_deadline = now + RENEWAL_INTERVAL;
        let mut table = GroupTable::clone(self.holder.table());
        Ok((update, Some(GroupListing::read(archive, &mut table))))
    }
}
