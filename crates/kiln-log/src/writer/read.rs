//! Reading the log that a takeover adopted.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::{Call, CallHandle, CallKey, Writer, WriterEvent, find_call};
use crate::wire::{Body, FrameRange, Read, ReadReply};
use crate::{FRAME_SIZE, ProtocolError, REPLICA_COUNT, count_frames};

const READ_TIMEOUT: Duration = Duration::from_millis(300);
/// Five minutes of audio.
const MAX_READ_FRAMES: u32 = 15_000;
/// The expected bytes of the replies that are in flight. Without a snapshot, a long call's records take a megabyte, and
/// all of a lost zone's at once would delay the votes on their connections by seconds.
const READ_WINDOW_BYTES: usize = 4 << 20;
const READ_WINDOW_COUNTS: std::ops::RangeInclusive<usize> = 4..=256;
/// The expected size of a reply before the first one.
const INITIAL_REPLY_BYTES: usize = 64 << 10;

/// Limits how many takeovers read their records at once.
#[derive(Default)]
pub(super) struct ReadWindow {
    pub waiting_calls: VecDeque<CallKey>,
    reading_calls: Vec<CallKey>,
    mean_reply_bytes: Option<usize>,
    /// See `Read::snapshot_format`.
    snapshot_format: Option<u64>,
}

pub(super) struct PendingRead {
    /// `None` reads the records and the last frames.
    range: Option<FrameRange>,
    /// The replica to try next.
    slot: usize,
    pub retry_at: Timestamp,
}

impl PendingRead {
    pub fn is_sent(&self) -> bool {
        self.retry_at != Timestamp::MAX
    }
}

impl Writer {
    /// Lets later takeovers omit the records that a snapshot of `format` replaces.
    pub fn set_snapshot_format(&mut self, format: Option<u64>) {
        self.read_window.snapshot_format = format;
    }

    /// Requests the frames from `first_frame` to the end of the log that was taken over. The result
    /// is a [`WriterEvent::FramesRead`], retried while the writer owns the call. A request replaces
    /// an earlier one that has no result yet.
    pub fn read_frames(&mut self, handle: CallHandle, first_frame: u32, _now: Timestamp) {
        let Some(call @ Call { takeover: None, .. }) = self.calls.get_mut(handle.index()) else {
            return;
        };
        let (key, end) = (call.key, call.adopted_frame_count);
        let start = first_frame.clamp(end.saturating_sub(MAX_READ_FRAMES), end);
        let adopted_frames = std::mem::take(&mut call.adopted_frames);
        if let Some(offset) = adopted_frames
            .len()
            .checked_sub((end - start) as usize * FRAME_SIZE)
        {
            call.read = None;
            self.emit_event(
                key,
                WriterEvent::FramesRead {
                    handle,
                    first_frame: start,
                    frames: adopted_frames.slice(offset..),
                },
            );
        } else {
            self.start_read(
                key,
                Some(FrameRange { start, end }),
                handle.index() % REPLICA_COUNT,
            );
        }
    }

    pub(super) fn start_read(&mut self, key: CallKey, range: Option<FrameRange>, slot: usize) {
        let read = PendingRead {
            range,
            slot,
            retry_at: Timestamp::MAX,
        };
        self.calls[key.handle.index()].read = Some(Box::new(read));
        match range {
            Some(_) => self.due_reads.push(key),
            None => self.read_window.waiting_calls.push_back(key),
        }
    }

    pub(super) fn send_due_reads(&mut self, now: Timestamp) {
        let window = &mut self.read_window;
        let mut is_reading = |key: &CallKey| {
            find_call(&mut self.calls, *key)
                .is_some_and(|call| call.takeover.is_some() && call.read.is_some())
        };
        window.reading_calls.retain(&mut is_reading);
        let reply_bytes = window.mean_reply_bytes.unwrap_or(INITIAL_REPLY_BYTES);
        let max_count = (READ_WINDOW_BYTES / reply_bytes.max(1))
            .clamp(*READ_WINDOW_COUNTS.start(), *READ_WINDOW_COUNTS.end());
        while window.reading_calls.len() < max_count
            && let Some(key) = window.waiting_calls.pop_front()
        {
            if is_reading(&key) {
                window.reading_calls.push(key);
                self.due_reads.push(key);
            }
        }
        for key in std::mem::take(&mut self.due_reads) {
            self.send_read(key, now);
        }
    }

    fn send_read(&mut self, key: CallKey, now: Timestamp) {
        let Some(Call {
            read: Some(read),
            tail: Some(tail),
            group_index,
            ..
        }) = find_call(&mut self.calls, key)
        else {
            return;
        };
        let group = &self.groups[usize::from(*group_index)];
        let links = &group.links;
        read.retry_at = now + READ_TIMEOUT + group.compute_queue_delay(now) * 2;
        // The next replica in rotation, preferring one that has confirmed the term.
        let candidates = (read.slot..read.slot + REPLICA_COUNT).map(|slot| slot % REPLICA_COUNT);
        if let Some((slot, link)) = candidates
            .filter_map(|slot| Some((slot, links[slot].as_ref()?)))
            .min_by_key(|&(slot, _)| tail.synced_counts[slot].is_none())
        {
            read.slot = slot + 1;
            let request = Read {
                request_id: key.to_request_id(),
                call_id: tail.call_id,
                term: tail.term,
                range: read.range,
                snapshot_format: self.read_window.snapshot_format,
            };
            self.outbox.send_control(link, Body::Read(request));
        }
    }

    pub(super) fn handle_read_reply(&mut self, reply: ReadReply) -> Result<(), ProtocolError> {
        let key = CallKey::from_request_id(reply.request.request_id);
        let Some(call) = find_call(&mut self.calls, key) else {
            return Ok(());
        };
        let (Some(read), Some(tail)) = (&mut call.read, &call.tail) else {
            return Ok(());
        };
        if read.range != reply.request.range {
            return Ok(());
        }
        if !reply.is_current {
            read.retry_at = Timestamp::ZERO;
            return Ok(());
        }
        let end = u64::from(reply.first_frame)
            + u64::from(count_frames(&reply.frames))
            + u64::from(reply.omitted_record_count())
            + reply.records.len() as u64;
        let expected_end = read
            .range
            .map_or(tail.base_length().entry_count(), |range| range.end);
        if end != u64::from(expected_end) || !reply.frames.len().is_multiple_of(FRAME_SIZE) {
            return Err(ProtocolError::Malformed("read reply"));
        }
        call.read = None;
        if let Some(takeover) = &mut call.takeover {
            let reply_bytes = prost::Message::encoded_len(&reply);
            let mean_bytes = self.read_window.mean_reply_bytes.get_or_insert(reply_bytes);
            *mean_bytes = (*mean_bytes * 7 + reply_bytes) / 8;
            takeover.adopted_log = Some(reply);
            self.finish_takeover(key);
        } else {
            let ReadReply {
                first_frame,
                frames,
                ..
            } = reply;
            self.emit_event(
                key,
                WriterEvent::FramesRead {
                    handle: key.handle,
                    first_frame,
                    frames,
                },
            );
        }
        Ok(())
    }
}
