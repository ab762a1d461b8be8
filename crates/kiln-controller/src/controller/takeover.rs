//! Takes over resumed and orphaned calls: fence the log, read the open turn's audio, restore the call.

use std::time::Duration;

use bytes::Bytes;
use kiln_call::{Call, RestoredLog, SnapshotError, Snapshotter};
use kiln_log::{Claim, LogLength, LoggedRecord, TakeoverError};
use kiln_media::{MediaPaths, Route};
use kiln_protocol::frame::{CallerFrame, parse_packed};
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{Adopt, RefusalReason, Released, Resume};
use kiln_protocol::record::{Record, record::Kind};
use kiln_protocol::{CallId, FRAME_DURATION, Message, Timestamp};

use super::Controller;
use super::host::Removed;
use super::table::HostedCall;

/// Limits the restoration in one pass of the event loop to about 10 ms. Otherwise a burst of
/// takeovers would delay the hosted calls' audio, and their clients would fail over too.
const MAX_RECORDS_PER_PASS: usize = 3072;
/// The rest of a restoration costs about as much as this many records.
const RECORDS_PER_RESTORATION: usize = 32;
/// Ten times a record's cost, so that optional moves take at most 10% of the event loop.
const BUDGET_PER_RECORD: Duration = Duration::from_micros(12);
const MAX_RESTORATION_BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Takeover {
    pub started_at: Timestamp,
    /// The stream of `resume`. `None` for an orphan that the log reported, or if the client is gone.
    pub route: Option<Route>,
    resume: Resume,
    /// Present while the call is in `restoration_queue`.
    adopted_log: Option<AdoptedLog>,
    term: u32,
    /// See `RestoredLog::idle_duration`.
    idle_duration: Duration,
    records: Vec<Record>,
    /// See `RestoredLog::omitted_record_count`.
    omitted_record_count: u32,
}

/// The log that a takeover adopted.
pub(super) struct AdoptedLog {
    pub term: u32,
    pub length: LogLength,
    pub records: Vec<LoggedRecord>,
    pub last_frame: Option<CallerFrame>,
    pub idle_duration: Duration,
}

impl Controller {
    pub(super) fn is_busy_with_takeovers(&self) -> bool {
        self.restoration_backlog_end - self.context.now > MAX_RESTORATION_BACKLOG
    }

    pub(super) fn can_take_over(&self) -> bool {
        self.drain.is_none()
            && self.agents.has_default_prompts()
            && self.calls.len() < self.admission.get_takeover_limit()
    }

    /// The owner's `Resume` takes the call over. Any other source attaches where the call is hosted.
    pub(super) fn start_resume(&mut self, route: Route, mut resume: Resume) {
        let claimed_number = resume.leg.filter(|_| resume.attach.is_none());
        // A slice would keep the receive buffer allocated.
        resume.resume_token = Bytes::copy_from_slice(&resume.resume_token);
        let claim = match (claimed_number, self.calls.find_index(resume.call_id)) {
            (Some(_), _) if !self.can_take_over() => Err(RefusalReason::Overloaded),
            (Some(source), _) => Ok(Claim::Resume {
                token: resume.resume_token.clone(),
                leg: resume.owner_number.unwrap_or(source),
                resume_counter: resume.resume_counter,
            }),
            (None, Some(index)) if self.calls[index].takeover.is_some() => {
                Err(RefusalReason::Unavailable)
            }
            (None, Some(index)) => {
                _ = self.attach_source(index, route, &resume);
                return;
            }
            (None, None)
                if self.can_take_over() && resume.attach.is_none_or(|attach| attach.may_adopt) =>
            {
                Ok(Claim::Orphan)
            }
            (None, None) => Err(get_unhosted_reason(&resume)),
        };
        match claim {
            Ok(claim) => self.start_takeover(claim, Some(route), resume),
            Err(reason) => self.clients.refuse_stream(route, reason),
        }
    }

    pub(super) fn adopt_orphan(&mut self, call_id: CallId) {
        if self.can_take_over() && self.calls.find_index(call_id).is_none() {
            self.start_takeover(
                Claim::Orphan,
                None,
                Resume {
                    call_id,
                    ..Default::default()
                },
            );
        }
    }

    fn start_takeover(&mut self, claim: Claim, route: Option<Route>, resume: Resume) {
        let (now, call_id) = (self.context.now, resume.call_id);
        // The replicas verify the token of a resume. An orphan's is in its log.
        let token = match &claim {
            Claim::Resume { token, .. } => token.clone(),
            Claim::Orphan => Bytes::new(),
        };
        let is_resume = matches!(claim, Claim::Resume { .. });
        let handle = self.writer.take_over(call_id, claim, now);
        let mut hosted = HostedCall::new(handle, call_id, token, MediaPaths::restore(now, &[], 0));
        hosted.takeover = Some(Box::new(Takeover {
            started_at: now,
            route,
            resume,
            ..Default::default()
        }));
        let index = self.calls.insert(hosted);
        if let Some(route) = route {
            self.clients[route.client_index as usize].set_call_index(route.stream, Some(index));
        }
        if is_resume {
            self.reserve_slot(index);
        }
    }

    pub(super) fn handle_takeover_failure(
        &mut self,
        index: usize,
        error: TakeoverError,
    ) -> Removed {
        tracing::debug!(call_id = %self.calls[index].call_id, %error, "takeover failed");
        self.metrics.takeover_failures += 1;
        let takeover = (self.calls[index].takeover.as_mut()).expect("only a takeover can fail");
        let reason = match error {
            TakeoverError::NotFound | TakeoverError::InvalidToken => RefusalReason::UnknownCall,
            TakeoverError::Closed => RefusalReason::CallClosed,
            TakeoverError::StaleClaim => RefusalReason::Superseded,
            TakeoverError::NotOrphaned => get_unhosted_reason(&takeover.resume),
            TakeoverError::Unavailable => RefusalReason::Unavailable,
        };
        if let Some(route) = takeover.route.take() {
            self.clients.refuse_stream(route, reason);
        }
        self.remove_call(index)
    }

    pub(super) fn handle_taken_over(&mut self, index: usize, log: AdoptedLog) {
        let takeover = self.calls[index]
            .takeover
            .as_mut()
            .expect("the writer reports each takeover once");
        takeover.adopted_log = Some(log);
        self.restoration_queue.push_back(index);
    }

    pub(super) fn advance_restorations(&mut self) {
        let mut record_count = 0;
        while record_count < MAX_RECORDS_PER_PASS
            && let Some(index) = self.restoration_queue.pop_front()
        {
            // The call may have been removed while it was queued.
            if let Some(log) = self
                .calls
                .get_mut(index)
                .and_then(|hosted| hosted.takeover.as_mut()?.adopted_log.take())
            {
                record_count += log.records.len() + RECORDS_PER_RESTORATION;
                _ = self.start_restoration(index, log);
            }
        }
        self.restoration_backlog_end = self.restoration_backlog_end.max(self.context.now)
            + BUDGET_PER_RECORD * record_count as u32;
    }

    fn start_restoration(&mut self, index: usize, log: AdoptedLog) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        // Decoding from a slice copies, so that no field keeps the receive buffer allocated.
        let mut records = vec![Record::default(); log.records.len()];
        let result = (records.iter_mut().zip(&log.records))
            .try_for_each(|(record, logged)| record.merge(&logged.body[..]));
        if let Err(error) = result {
            tracing::error!(call_id = %hosted.call_id, %error, "cannot decode a log record");
            return Err(self.handle_takeover_failure(index, TakeoverError::Unavailable));
        }
        (hosted.frame_count, hosted.durable_frame_count) =
            (log.length.frame_count, log.length.frame_count);
        hosted.paths = MediaPaths::restore(self.context.now, &records, hosted.frame_count);
        hosted
            .paths
            .shorten_lease_wait(log.idle_duration, |name| self.clients.is_gateway_live(name));
        hosted.has_open_source = hosted.paths.has_open_source();
        hosted.client_clock_us = log.last_frame.map_or(0, |frame| frame.client_clock_us);
        let first_frame = Call::find_replay_start(&records)
            .min(hosted.paths.merger().get_replay_start())
            .max(self.writer.get_replay_start(hosted.handle));
        let takeover = hosted
            .takeover
            .as_mut()
            .expect("the writer reports each takeover once");
        tracing::debug!(call_id = %hosted.call_id, elapsed = ?(self.context.now - takeover.started_at), record_count = records.len(), "term started");
        takeover.omitted_record_count = log.length.record_count - records.len() as u32;
        self.metrics.takeover_records += records.len() as u64;
        self.metrics.takeover_omitted_records += u64::from(takeover.omitted_record_count);
        (takeover.term, takeover.records) = (log.term, records);
        takeover.idle_duration = log.idle_duration;
        if first_frame >= log.length.frame_count {
            return self.restore_call(index, log.length.frame_count, &[]);
        }
        self.writer
            .read_frames(hosted.handle, first_frame, self.context.now);
        Ok(())
    }

    /// Completes a takeover with the packed `frames` from `first_frame` to the end of the log.
    pub(super) fn restore_call(
        &mut self,
        index: usize,
        first_frame: u32,
        frames: &[u8],
    ) -> Result<(), Removed> {
        let Ok(frames) = parse_packed::<CallerFrame>(frames) else {
            return Err(self.handle_takeover_failure(index, TakeoverError::Unavailable));
        };
        let takeover =
            (self.calls[index].takeover.take()).expect("frames are read only during a takeover");
        // Until the claimant is a source, the removal of the call does not release its stream.
        match (
            self.rebuild_call(index, &takeover, first_frame, frames),
            takeover.route,
        ) {
            (Ok(()), Some(route)) => self.attach_source(index, route, &takeover.resume),
            (Ok(()), None) => self.advance_paths(index),
            (Err(removed), route) => {
                if let Some(route) = route {
                    let released = Control::Released(Released { is_closed: false });
                    self.clients.release_stream(route, released);
                }
                Err(removed)
            }
        }
    }

    fn rebuild_call(
        &mut self,
        index: usize,
        takeover: &Takeover,
        first_frame: u32,
        frames: &[CallerFrame],
    ) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        let mut logged_duration = FRAME_DURATION * hosted.frame_count;
        for kind in takeover
            .records
            .iter()
            .filter_map(|record| record.kind.as_ref())
        {
            if let Kind::LegStarted(started) = kind {
                logged_duration += Duration::from_millis(started.gap_ms.into());
            } else if let Kind::CarrierState(state) = kind
                && let Ok(adoption) = Adopt::decode(state.clone())
            {
                hosted.resume_token = adoption.resume_token;
                hosted.carrier_state =
                    Some(adoption.carrier_state).filter(|state| !state.is_empty());
            }
        }
        let (call_id, term) = (hosted.call_id, takeover.term);
        let age = Duration::from_millis(self.unix_ms.saturating_sub(call_id.unix_ms()));
        // An estimate from wall clocks, for the length of a gap.
        let appended_at = self.context.now - age.saturating_sub(logged_duration);
        hosted
            .paths
            .restore_frames(self.context.now, appended_at, &takeover.records, frames);
        let feed = hosted.paths.merger().get_feed();
        if let Some(route) = takeover.route.filter(|_| takeover.resume.leg == Some(feed)) {
            hosted.client_clock_us = self.clients[route.client_index as usize].clock_us;
        }
        for record in &takeover.records {
            self.agents
                .apply_record(&mut self.calls[index].agent, record);
        }
        self.select_call(index);
        let omitted_record_count = takeover.omitted_record_count;
        let snapshotter = Snapshotter::restore(
            call_id,
            &takeover.records,
            omitted_record_count,
            &mut self.context,
        )
        .map_err(|error| self.handle_snapshot_error(index, error))?;
        self.calls[index].snapshotter = Some(Box::new(snapshotter));
        self.append_term_start(index, term)?;
        tracing::debug!(%call_id, elapsed = ?(self.context.now - takeover.started_at), frame_count = frames.len(), "call restored");
        self.metrics.takeovers += 1;
        self.metrics.orphans_adopted +=
            u64::from(takeover.resume.leg.is_none() || takeover.resume.attach.is_some());
        self.metrics
            .takeover_duration
            .record(self.context.now - takeover.started_at);

        let log = RestoredLog {
            call_id,
            term,
            age,
            idle_duration: takeover.idle_duration,
            has_open_source: self.calls[index].has_open_source,
            records: &takeover.records,
            omitted_record_count,
            first_frame,
            frames,
        };
        self.select_call(index);
        let mut call = Call::restore(
            log,
            takeover.route.map(|_| Default::default()),
            &mut self.context,
        )
        .map_err(|error| self.handle_snapshot_error(index, error))?;
        if takeover.route.is_some() {
            call.suspend_playout(&mut self.context);
        }
        self.calls[index].call = Some(Box::new(call));
        self.drive_call(index, |_, _| {})
    }

    /// Releases the call, and makes every later takeover read all records.
    fn handle_snapshot_error(&mut self, index: usize, error: SnapshotError) -> Removed {
        tracing::error!(call_id = %self.calls[index].call_id, %error, "snapshots are no longer used");
        self.writer.set_snapshot_format(None);
        self.remove_call(index)
    }
}

/// A client that sends no `Attach` does not know the more exact reason.
fn get_unhosted_reason(resume: &Resume) -> RefusalReason {
    match resume.attach {
        Some(_) => RefusalReason::NotHosted,
        None => RefusalReason::Unavailable,
    }
}
