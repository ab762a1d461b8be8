//! Reduces archived audio to digests while the run continues, so that its packs can be deleted.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, Instant, UNIX_EPOCH};

use kiln_archive::{Archive, AudioPart, Error, ObjectId};
use kiln_log::CallLog;
use kiln_protocol::CallId;
use kiln_protocol::frame::parse_packed;
use rustc_hash::FxHashMap;

use super::lock_mutex;
use crate::LoggedFrames;

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(8);
/// A takeover may read an open turn from a younger pack, and other generators must read it too.
const MIN_DELETION_AGE_MS: u64 = 45_000;

/// The digests of the archived parts of each registered call.
#[derive(Default)]
pub(super) struct DigestCache(Mutex<FxHashMap<CallId, Vec<(AudioPart, LoggedFrames)>>>);

impl DigestCache {
    pub(super) fn register_call(&self, call_id: CallId) {
        lock_mutex(&self.0).entry(call_id).or_default();
    }

    /// Unregisters the call and returns its frames, up to the first missing or corrupt one. A
    /// cached part is used only where the call's log refers to it.
    pub(super) fn take_frames(
        &self,
        log: &CallLog,
        archive: &Archive,
    ) -> Result<LoggedFrames, Error> {
        let cached_parts = lock_mutex(&self.0).remove(&log.call_id).unwrap_or_default();
        let mut frames = LoggedFrames::default();
        while frames.len() < log.length.frame_count {
            let start = frames.len();
            let part = log
                .parts
                .iter()
                .find(|part| (part.first_frame..part.end_frame()).contains(&start));
            let end = part
                .map_or(u32::MAX, AudioPart::end_frame)
                .min(log.length.frame_count);
            if let Some((part, digests)) =
                cached_parts.iter().find(|(cached, _)| Some(cached) == part)
            {
                frames.append_range(digests, start - part.first_frame..end - part.first_frame);
                continue;
            }
            match allow_data_loss(log.read_frames(archive, start..end))? {
                Some(bytes) if !bytes.is_empty() => append_packed(&mut frames, &bytes),
                _ => break,
            }
        }
        Ok(frames)
    }

    fn digest_pack(&self, archive: &Archive, pack_id: ObjectId) -> Result<(), Error> {
        for (call_id, part) in archive.list_pack_parts(pack_id)? {
            if !lock_mutex(&self.0).contains_key(&call_id) {
                continue;
            }
            let mut frames = LoggedFrames::default();
            append_packed(
                &mut frames,
                &archive.read_frames(&[part], part.first_frame..part.end_frame())?,
            );
            if let Some(parts) = lock_mutex(&self.0).get_mut(&call_id) {
                parts.push((part, frames));
            }
        }
        Ok(())
    }
}

/// Finds new packs and deletes old ones.
pub(super) struct PackScanner {
    archive: Archive,
    deletes_audio: bool,
    started_unix_ms: u64,
    digested_packs: BTreeSet<ObjectId>,
    listing_duration: Duration,
}

impl PackScanner {
    pub(super) fn new(archive: Archive, deletes_audio: bool) -> Self {
        Self {
            archive,
            deletes_audio,
            started_unix_ms: read_unix_ms(),
            digested_packs: BTreeSet::new(),
            listing_duration: Duration::ZERO,
        }
    }

    /// Keeps listing to 1% of the time, because dozens of generators may share one object store.
    pub(super) fn get_scan_interval(&self) -> Duration {
        (self.listing_duration * 100).clamp(MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL)
    }

    /// A pack that cannot be read is tried again by the next scan, and is not deleted.
    pub(super) fn scan_packs(
        &mut self,
        cache: &DigestCache,
        thread_count: usize,
    ) -> Result<(), Error> {
        let archive = &self.archive;
        let listing_start = Instant::now();
        let (old_packs, new_packs): (Vec<_>, Vec<_>) = archive
            .list_packs(self.started_unix_ms..=u64::MAX)?
            .into_iter()
            .partition(|pack_id| self.digested_packs.contains(pack_id));
        self.listing_duration = listing_start.elapsed();
        for batch in new_packs.chunks(thread_count) {
            // Once every call has been checked, a backlog of packs would only delay the report.
            if lock_mutex(&cache.0).is_empty() {
                break;
            }
            std::thread::scope(|scope| {
                let threads: Vec<_> = batch
                    .iter()
                    .map(|&pack_id| scope.spawn(move || cache.digest_pack(archive, pack_id)))
                    .collect();
                for (&pack_id, thread) in batch.iter().zip(threads) {
                    match thread.join().expect("a digest thread panicked") {
                        Ok(()) => drop(self.digested_packs.insert(pack_id)),
                        Err(error) => tracing::debug!(%error, "cannot read a pack"),
                    }
                }
            });
        }
        for pack_id in old_packs {
            if self.deletes_audio && pack_id.unix_ms() + MIN_DELETION_AGE_MS <= read_unix_ms() {
                archive.delete_pack(pack_id)?;
                self.digested_packs.remove(&pack_id);
            }
        }
        Ok(())
    }
}

/// Missing or corrupt audio is a violation to report, not a failure of the check.
fn allow_data_loss<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound(_) | Error::Corrupt { .. } | Error::MissingFrame(_)) => Ok(None),
        result => result.map(Some),
    }
}

fn append_packed(frames: &mut LoggedFrames, bytes: &[u8]) {
    frames.append_frames(parse_packed(bytes).expect("readers return whole frames"));
}

fn read_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
