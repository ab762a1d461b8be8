//! Applying the archive's responses, and the peers' news of what they have archived.

use std::time::Duration;

use kiln_archive::{Request, Response};
use kiln_protocol::{CallId, FRAME_DURATION, Timestamp};

use super::archiver::{ArchiveJob, Conditions, Rank};
use super::backlog::{MAX_LOADED_CALLS, compute_span_bytes};
use super::catch_up::Priority;
use super::{Phase, Replica};
use crate::upload_order::UploadOrder;
use crate::wire::{Body, CallIds, StoredParts};

/// Multiplies `max_resident_ms` while the archive works.
const WORKING_ARCHIVE_RESIDENCE_FACTOR: u32 = 3;

impl Replica {
    /// Returns the next request for the archive, with its id. Each one needs a response.
    pub fn poll_archive_request(&mut self) -> Option<(u64, Request)> {
        self.archiver.poll_request()
    }

    /// Declares that the archive is not on the journal's disk, so a slow disk defers no upload.
    pub fn set_remote_archive(&mut self, is_remote: bool) {
        self.archiver.is_remote = is_remote;
    }

    /// Handles the result of a request from [`Self::poll_archive_request`]; `None` is a failure.
    pub fn handle_archive_response(
        &mut self,
        request_id: u64,
        response: Option<Response>,
        now: Timestamp,
    ) {
        let Some(job) = self
            .archiver
            .finish_request(request_id, response.is_none(), now)
        else {
            return;
        };
        if self.phase == Phase::Stopped {
            return;
        }
        self.statistics.archive_errors += u64::from(response.is_none());
        match (job, response) {
            (ArchiveJob::Pack(notice), response) => {
                self.clear_archiving_flags(&notice.call_ids);
                if let Some(Response::PackStored(parts)) = response {
                    let frame_counts = parts.iter().map(|part| u64::from(part.frame_count));
                    self.statistics.archived_frames += frame_counts.sum::<u64>();
                    let stored = StoredParts { parts, ..*notice };
                    self.add_parts(&stored, now);
                    self.send_to_peers(Body::StoredParts(stored));
                }
            }
            (ArchiveJob::Manifest(call_id), Some(Response::ManifestStored)) => {
                self.statistics.archived_calls += 1;
                self.send_to_peers(Body::Archived(CallIds {
                    call_ids: vec![call_id],
                }));
                self.drop_archived_calls(vec![call_id]);
            }
            (ArchiveJob::Manifest(call_id), _) => self.clear_archiving_flags(&[call_id]),
            (ArchiveJob::UploadCheck(call_id, _), Some(Response::ManifestExists(true))) => {
                self.handle_tombstone_result(call_id, request_id, Some(true), now)
            }
            (ArchiveJob::UploadCheck(call_id, submitted_at), response) => {
                if let Some(call) = self.calls.get_mut(&call_id) {
                    call.is_archiving = false;
                    call.unarchived_at = response.map(|_| submitted_at);
                }
            }
            (ArchiveJob::Tombstone(call_id), Some(Response::ManifestExists(exists))) => {
                self.handle_tombstone_result(call_id, request_id, Some(exists), now);
            }
            (ArchiveJob::Tombstone(call_id), _) => {
                self.handle_tombstone_result(call_id, request_id, None, now)
            }
            (ArchiveJob::Read(connection, reply), Some(Response::Frames(frames))) => {
                self.finish_read(connection, *reply, frames)
            }
            (ArchiveJob::Sequence(connection, request), Some(Response::Sequence(entries))) => {
                self.finish_sequence_request(connection, *request, entries)
            }
            (ArchiveJob::Reload(call_id, first_frame), response) => {
                self.finish_reload(call_id, first_frame, response)
            }
            // The sender's timeout repeats the request.
            (ArchiveJob::Read(..) | ArchiveJob::Sequence(..), _) => {}
        }
    }

    pub(super) fn archive_due_calls(&mut self, now: Timestamp) {
        self.statistics.archive_errors += u64::from(self.archiver.poll_timeout_error(now));
        let usage = self.disk.journals.usage();
        let part_interval = Duration::from_millis(self.settings.part_interval_ms);
        let is_yielding = self.yielding.is_behind(now);
        let conditions = Conditions {
            is_deferring: !(self.upload_backoff).try_resume(self.disk.is_behind(now), now)
                && !self.archiver.is_remote
                && usage.used_bytes < usage.quota_bytes / 4 * 3,
            part_interval,
            ranks: match is_yielding {
                true => [Rank::YIELDING; UploadOrder::COUNT],
                false => UploadOrder::build_table(|order| {
                    self.peers
                        .compute_rank(order, self.yielding.upload_share(), now)
                }),
            },
            helping_slot: (is_yielding
                && self
                    .peers
                    .iter_upload_lags(now)
                    .any(|lag| lag > part_interval * 3 / 2))
            .then_some(self.id.slot.into()),
            upload_share: self.yielding.upload_share(),
            is_group_busy: self.is_group_busy(now),
        };
        let backlog_calls = self
            .archiver
            .archive_due_calls(&mut self.calls, &conditions, now);
        self.loader
            .load_next_span(&backlog_calls, &mut self.calls, &mut self.disk, now);

        let requested_calls = self.loader.list_requested_calls();
        let span_bytes = compute_span_bytes(&self.calls);
        let has_peer_backlog = self.peers.has_backlog(now);
        let mut selections = Vec::new();
        self.calls.evict_calls(|call_id, call| {
            let mut max_resident_count = self.settings.get_max_resident_frame_count();
            let rank = conditions.get_rank(call_id);
            if self.archiver.is_failing() || rank.follows_backlog {
                call.loaded_end = 0;
            }
            // A replica that reads frames back from its disk uploads, and serves its peers, much more slowly.
            let has_outage = match rank.index {
                0 => self.archiver.is_failing(),
                _ => self.archiver.is_stalled() || has_peer_backlog,
            };
            if !has_outage {
                max_resident_count *= WORKING_ARCHIVE_RESIDENCE_FACTOR;
            }
            // So a call that waits for its upload needs no lookup of its manifest.
            if call.is_committing(now) && call.is_known_unarchived(now) {
                call.unarchived_at = Some(now);
            }
            if !requested_calls.contains(&call_id) {
                call.evict_backlog(max_resident_count, span_bytes, &mut self.disk, now);
            }
            let compaction_timeout = match self.archiver.is_failing() || call.log.has_evicted_data()
            {
                true => conditions.part_interval / 2,
                false => conditions.part_interval * 2,
            };
            call.compact_old_frames(compaction_timeout, now);
            selections.extend(call.select_checkpoint_data(call_id));
        });
        selections.truncate(MAX_LOADED_CALLS);
        self.loader
            .load(&selections, None, &self.calls, &mut self.disk);
    }

    /// Drops calls whose manifests exist.
    pub(super) fn drop_archived_calls(&mut self, mut call_ids: Vec<CallId>) {
        call_ids.retain(|&call_id| {
            self.archived_calls.insert(call_id);
            self.crash_recorder.add_archived_call(call_id);
            self.unrecovered_calls.remove(&call_id);
            self.catch_up.cancel_job(call_id);
            self.calls.remove(&call_id).is_some()
        });
        if !call_ids.is_empty() {
            self.disk
                .append_checkpoint(Body::Archived(CallIds { call_ids }));
        }
    }

    fn clear_archiving_flags(&mut self, call_ids: &[CallId]) {
        for call_id in call_ids {
            if let Some(call) = self.calls.get_mut(call_id) {
                call.is_archiving = false;
            }
        }
    }

    pub(super) fn add_parts(&mut self, stored: &StoredParts, now: Timestamp) {
        // A replica that cannot add a part yet gets it from a peer, with the call.
        self.confirm_chunks(&stored.chunk_ids);
        let (mut chunk_counts, mut remaining_ids) =
            (stored.chunk_counts.iter(), &stored.chunk_ids[..]);
        for (&call_id, part) in stored.call_ids.iter().zip(&stored.parts) {
            let chunk_count = chunk_counts.next().map_or(0, |&count| count as usize);
            let chunk_ids = remaining_ids.split_off(..chunk_count).unwrap_or_default();
            let Some(call) = self.calls.get_mut(&call_id) else {
                continue;
            };
            call.chunks.remove_chunks(chunk_ids);
            if call.log.add_part(part) {
                call.log.drop_archived_frames();
                call.archived_at = now;
                let unarchived_count = call.log.frames.end().saturating_sub(part.end_frame());
                call.shared_since = call
                    .shared_since
                    .max(now - FRAME_DURATION * unarchived_count);
                // After a pause the news may be old.
                call.unarchived_at = call.is_known_unarchived(now).then_some(now);
                self.write_checkpoint(call_id, now);
            } else if part.first_frame > call.log.archived_frame_count() {
                // This replica has missed an earlier part.
                self.request_catch_up(call_id, Priority::Idle, &[], now);
            } else if !chunk_ids.is_empty() {
                call.log.merge_parts(std::slice::from_ref(part));
                call.archived_at = now;
                self.write_checkpoint(call_id, now);
            }
        }
    }
}
