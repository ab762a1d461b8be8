//! Reduces archived audio to digests while the run continues, so that its packs can be deleted.

use std::sync::{Arc, Mutex};

use kiln_archive::{Archive, AudioPart, Error, ObjectId};
use kiln_log::CallLog;
use kiln_protocol::CallId;
use kiln_protocol::frame::{CallerFrame, parse_packed};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lock_mutex;
use crate::LoggedFrames;

type DigestedParts = FxHashMap<AudioPart, Arc<LoggedFrames>>;

/// The digests of the archived parts of each registered call.
#[derive(Default)]
pub(super) struct DigestCache {
    calls: Mutex<FxHashMap<CallId, DigestedParts>>,
    checked_calls: Mutex<FxHashSet<CallId>>,
}

impl DigestCache {
    pub(super) fn register_call(&self, call_id: CallId) {
        lock_mutex(&self.calls).entry(call_id).or_default();
    }

    pub(super) fn unregister_call(&self, call_id: CallId) {
        lock_mutex(&self.checked_calls).insert(call_id);
        // Frees the parts after the lock is released.
        let _parts = lock_mutex(&self.calls).remove(&call_id);
    }

    pub(super) fn list_calls(&self) -> Vec<CallId> {
        lock_mutex(&self.calls).keys().copied().collect()
    }

    /// Whether `call_id` is a call of this checker, and its check does not need to read `part`.
    pub(super) fn can_release_part(&self, call_id: CallId, part: &AudioPart) -> bool {
        self.find_part(call_id, part).is_some()
            || lock_mutex(&self.checked_calls).contains(&call_id)
    }

    /// Reads and caches `part` if its call is registered and lacks it. Missing or corrupt audio is
    /// left for [`Self::collect_frames`] to report.
    pub(super) fn digest_part(
        &self,
        archive: &Archive,
        call_id: CallId,
        part: AudioPart,
    ) -> Result<(), Error> {
        if !self.needs_part(call_id, &part) {
            return Ok(());
        }
        match archive.read_frames(&[part], part.first_frame..part.end_frame()) {
            Err(error) if is_data_loss(&error) => {}
            result => self.insert_part(call_id, part, parse_frames(&result?)),
        }
        Ok(())
    }

    /// Like [`Self::digest_part`] for every part of a pack, with one sequential read.
    pub(super) fn digest_pack(&self, archive: &Archive, pack_id: ObjectId) -> Result<(), Error> {
        let result = archive.scan_pack(pack_id, |call_id, part, frames| {
            if self.needs_part(call_id, &part) {
                self.insert_part(call_id, part, frames);
            }
        });
        match result {
            Err(error) if is_data_loss(&error) => Ok(()),
            result => result,
        }
    }

    /// Returns the frames of `log` up to the first missing or corrupt one, and that frame's error.
    /// A cached part is used only where the log refers to it.
    pub(super) fn collect_frames(
        &self,
        log: &CallLog,
        archive: &Archive,
    ) -> Result<(LoggedFrames, Option<Error>), Error> {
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
            if let Some(part) = part {
                // A pack is deleted only after its parts are cached, so the lookup follows the read.
                self.digest_part(archive, log.call_id, *part)?;
                if let Some(digests) = self.find_part(log.call_id, part) {
                    frames.append_range(&digests, start - part.first_frame..end - part.first_frame);
                    continue;
                }
            }
            match log.read_frames(archive, start..end) {
                Ok(bytes) if bytes.is_empty() => {
                    return Ok((frames, Some(Error::MissingFrame(start))));
                }
                Err(error) if is_data_loss(&error) => return Ok((frames, Some(error))),
                result => frames.append_frames(parse_frames(&result?)),
            }
        }
        Ok((frames, None))
    }

    fn needs_part(&self, call_id: CallId, part: &AudioPart) -> bool {
        lock_mutex(&self.calls)
            .get(&call_id)
            .is_some_and(|parts| !parts.contains_key(part))
    }

    fn insert_part(&self, call_id: CallId, part: AudioPart, frames: &[CallerFrame]) {
        let mut digests = LoggedFrames::default();
        digests.append_frames(frames);
        if let Some(parts) = lock_mutex(&self.calls).get_mut(&call_id) {
            parts.insert(part, Arc::new(digests));
        }
    }

    fn find_part(&self, call_id: CallId, part: &AudioPart) -> Option<Arc<LoggedFrames>> {
        lock_mutex(&self.calls).get(&call_id)?.get(part).cloned()
    }
}

/// Missing or corrupt audio is a violation to report, not a failure to retry.
pub(super) fn is_data_loss(error: &Error) -> bool {
    matches!(
        error,
        Error::NotFound(_) | Error::Corrupt { .. } | Error::MissingFrame(_)
    )
}

fn parse_frames(bytes: &[u8]) -> &[CallerFrame] {
    parse_packed(bytes).expect("readers return whole frames")
}
