//! Takes over resumed and orphaned calls: fence the log, read the open turn's audio, restore the call.

use std::time::Duration;

use bytes::Bytes;
use kiln_call::{Call, RestoredLog};
use kiln_log::{Claim, LogLength, LoggedRecord, TakeoverError};
use kiln_protocol::frame::{CallerFrame, parse_packed};
use kiln_protocol::ingest::{Adopt, Adoptable, RefusalReason, Resume, Resumed, controller_control};
use kiln_protocol::record::{LegStarted, PlayoutPosition, Record, record::Kind};
use kiln_protocol::{CallId, FRAME_DURATION, Message, Timestamp};

use super::Controller;
use super::host::Removed;
use super::ingest::build_refusal;
use super::table::HostedCall;
use crate::clients::Route;

/// Limits the restoration in one pass of the event loop to about 10 ms. Otherwise a burst of
/// takeovers would delay the hosted calls' audio, and their clients would fail over too.
const MAX_RECORDS_PER_PASS: usize = 8192;
/// The rest of a restoration costs about as much as this many records.
const RECORDS_PER_RESTORATION: usize = 32;
/// Ten times a record's cost, so that optional moves take at most 10% of the event loop.
const BUDGET_PER_RECORD: Duration = Duration::from_micros(12);
const MAX_RESTORATION_BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Takeover {
    pub started_at: Timestamp,
    /// From the `Resume`.
    pub carrier_sequence: Option<u32>,
    /// The resuming client's position; `None` for an orphan.
    played: Option<PlayoutPosition>,
    /// The client is a replacement gateway, which needs the carrier state.
    is_replacement: bool,
    /// Present while the call is in `restoration_queue`.
    adopted_log: Option<AdoptedLog>,
    term: u32,
    records: Vec<Record>,
}

/// The log that a takeover adopted.
pub(super) struct AdoptedLog {
    pub term: u32,
    pub leg: u32,
    pub length: LogLength,
    pub records: Vec<LoggedRecord>,
    pub last_frame: Option<CallerFrame>,
}

impl Controller {
    pub(super) fn is_busy_with_takeovers(&self) -> bool {
        self.restoration_backlog_end - self.context.now > MAX_RESTORATION_BACKLOG
    }

    pub(super) fn can_take_over(&self) -> bool {
        self.drain.is_none()
            && self.prompts.is_complete()
            && self.calls.len() < self.admission.get_takeover_limit()
    }

    pub(super) fn start_resume(&mut self, route: Route, resume: Resume) {
        if !self.can_take_over() {
            return self.clients[route.client_index as usize]
                .push_control(route.stream, build_refusal(RefusalReason::Overloaded));
        }
        let token = Bytes::copy_from_slice(&resume.resume_token);
        let claim = match resume.leg {
            Some(leg) => Claim::Resume {
                token: token.clone(),
                leg,
                resume_counter: resume.resume_counter,
            },
            None => Claim::NewLeg {
                token: token.clone(),
            },
        };
        let takeover = Takeover {
            played: Some(PlayoutPosition {
                epoch: resume.played_epoch,
                frame_count: resume.played_frame_count,
            }),
            is_replacement: resume.leg.is_none(),
            carrier_sequence: resume.carrier_sequence,
            ..Takeover::default()
        };
        let handle = self
            .writer
            .take_over(resume.call_id, claim, self.context.now);
        self.insert_takeover(
            HostedCall::new(handle, resume.call_id, token, Some(route)),
            takeover,
        );
    }

    pub(super) fn adopt_orphan(&mut self, call_id: CallId) {
        if self.can_take_over() && !self.calls.contains(call_id) {
            let handle = self
                .writer
                .take_over(call_id, Claim::Orphan, self.context.now);
            self.insert_takeover(
                HostedCall::new(handle, call_id, Bytes::new(), None),
                Takeover::default(),
            );
        }
    }

    fn insert_takeover(&mut self, hosted: HostedCall, takeover: Takeover) {
        let takeover = Some(Box::new(Takeover {
            started_at: self.context.now,
            ..takeover
        }));
        self.insert_call(HostedCall { takeover, ..hosted });
    }

    pub(super) fn handle_takeover_failure(
        &mut self,
        index: usize,
        error: TakeoverError,
    ) -> Removed {
        tracing::debug!(call_id = %self.calls[index].call_id, %error, "takeover failed");
        self.metrics.takeover_failures += 1;
        let reason = match error {
            TakeoverError::NotFound | TakeoverError::InvalidToken => RefusalReason::UnknownCall,
            TakeoverError::Closed => RefusalReason::CallClosed,
            TakeoverError::StaleClaim => RefusalReason::Superseded,
            TakeoverError::NotOrphaned | TakeoverError::Unavailable => RefusalReason::Unavailable,
        };
        self.release_stream(index, build_refusal(reason));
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
        let records = match log
            .records
            .iter()
            .map(|record| Record::decode(&record.body[..]))
            .collect::<Result<Vec<_>, _>>()
        {
            Ok(records) => records,
            Err(error) => {
                tracing::error!(call_id = %hosted.call_id, %error, "cannot decode a log record");
                return Err(self.handle_takeover_failure(index, TakeoverError::Unavailable));
            }
        };
        hosted.leg = log.leg;
        hosted.next_sequence = log
            .last_frame
            .filter(|frame| u32::from(frame.leg) == log.leg)
            .map_or(0, |frame| frame.sequence + 1);
        hosted.leg_first_frame = log.length.frame_count - hosted.next_sequence;
        hosted.detached_clock_us = log.last_frame.map_or(0, |frame| frame.client_clock_us);
        let first_frame =
            Call::find_replay_start(&records).max(self.writer.get_replay_start(hosted.handle));
        let takeover = hosted
            .takeover
            .as_mut()
            .expect("the writer reports each takeover once");
        tracing::debug!(call_id = %hosted.call_id, elapsed = ?(self.context.now - takeover.started_at), record_count = records.len(), "term started");
        (takeover.term, takeover.records) = (log.term, records);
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
        let hosted = &mut self.calls[index];
        let takeover = hosted
            .takeover
            .take()
            .expect("frames are read only during a takeover");
        let summary = LogSummary::from_records(
            &takeover.records,
            hosted.leg_first_frame + hosted.next_sequence,
        );
        if let Some(adoption) = summary.adoption {
            hosted.resume_token = adoption.resume_token;
            hosted.carrier_state = Some(adoption.carrier_state).filter(|state| !state.is_empty());
            hosted.carrier_sequence = adoption.carrier_sequence;
        }
        // The gateway that logged the later audio may have failed, and so raised no objection.
        let precedes_logged_audio = takeover.is_replacement
            && takeover.carrier_sequence > Some(0)
            && takeover.carrier_sequence < summary.last_frame_carrier_sequence;
        let (call_id, leg, term) = (hosted.call_id, hosted.leg, takeover.term);
        let age = Duration::from_millis(self.unix_ms.saturating_sub(call_id.unix_ms()));
        let logged_duration =
            FRAME_DURATION * (hosted.leg_first_frame + hosted.next_sequence) + summary.gap_duration;
        let resumed = Resumed {
            term,
            leg,
            next_sequence: hosted.next_sequence,
            carrier_state: hosted
                .carrier_state
                .clone()
                .filter(|_| takeover.is_replacement),
            is_provisional: (takeover.is_replacement && takeover.carrier_sequence == Some(0))
                .then_some(true),
            ..Default::default()
        };
        // The owner that granted this leg may have failed before it logged the leg's start.
        let starts_leg = takeover.played.is_some() && leg > summary.leg && !summary.is_line_closed;
        self.append_term_start(index, term)?;
        if summary.is_line_closed {
            self.release_stream(index, build_refusal(RefusalReason::CallClosed));
        } else if precedes_logged_audio {
            self.release_stream(index, build_refusal(RefusalReason::Superseded));
        } else {
            self.append_carrier_sequence(index, takeover.carrier_sequence)?;
            self.calls[index].accepts_frames = true;
            self.send_control(index, controller_control::Kind::Resumed(resumed));
            if self.calls[index].carrier_state.is_some() && !takeover.is_replacement {
                self.send_control(index, controller_control::Kind::Adoptable(Adoptable {}));
            }
        }
        if starts_leg {
            // An estimate from wall clocks; the call treats every change of leg as a gap.
            let gap_ms = age
                .saturating_sub(logged_duration)
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX);
            self.append_host_record(
                index,
                Kind::LegStarted(LegStarted {
                    leg,
                    gap_ms,
                    ..Default::default()
                }),
                None,
            )?;
        }
        tracing::debug!(%call_id, elapsed = ?(self.context.now - takeover.started_at), frame_count = frames.len(), "call restored");
        self.metrics.takeovers += 1;
        self.metrics.orphans_adopted += u64::from(takeover.played.is_none());
        self.metrics
            .takeover_duration
            .record(self.context.now - takeover.started_at);

        let log = RestoredLog {
            call_id,
            term,
            age,
            records: &takeover.records,
            first_frame,
            frames,
        };
        self.select_call(index);
        self.calls[index].call = Some(Box::new(Call::restore(
            log,
            takeover.played,
            &mut self.context,
        )));
        match takeover.played {
            Some(_) => self.schedule_adoption(index),
            None => self.request_orphan_adoption(index),
        }
        self.drive_call(index, |call, context| {
            if starts_leg {
                call.handle_new_leg(context);
            }
        })
    }
}

/// What the controller itself needs from a call's records.
#[derive(Default)]
struct LogSummary {
    /// The latest leg whose start is logged.
    leg: u32,
    /// The total of the gaps between legs.
    gap_duration: Duration,
    adoption: Option<Adopt>,
    /// The `carrier_sequence` of the leg that logged the last frame.
    last_frame_carrier_sequence: Option<u32>,
    is_line_closed: bool,
}

impl LogSummary {
    fn from_records(records: &[Record], frame_count: u32) -> Self {
        let mut summary = Self::default();
        for record in records {
            let Some(kind) = &record.kind else { continue };
            match kind {
                Kind::LegStarted(started) => {
                    summary.leg = started.leg;
                    summary.gap_duration += Duration::from_millis(started.gap_ms.into());
                }
                Kind::CarrierState(state) => {
                    summary.adoption = Adopt::decode(state.clone()).ok();
                    if let Some(adoption) = &summary.adoption
                        && record.frame_count < frame_count
                    {
                        summary.last_frame_carrier_sequence = adoption.carrier_sequence;
                    }
                }
                Kind::LineClosed(_) => summary.is_line_closed = true,
                _ => {}
            }
        }
        summary
    }
}
