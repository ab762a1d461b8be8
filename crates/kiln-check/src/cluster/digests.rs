//! Reduces archived audio to digests while the run continues, so that its packs can be deleted.

use std::sync::{Arc, Mutex};

use kiln_archive::{Archive, AudioPart, Error};
use kiln_log::CallLog;
use kiln_protocol::CallId;
use kiln_protocol::frame::parse_packed;
use rustc_hash::FxHashMap;

use super::lock_mutex;
use crate::LoggedFrames;

type DigestedParts = Vec<(AudioPart, Arc<LoggedFrames>)>;

/// The digests of the archived parts of each registered call.
#[derive(Default)]
pub(super) struct DigestCache(Mutex<FxHashMap<CallId, DigestedParts>>);

impl DigestCache {
    pub(super) fn register_call(&self, call_id: CallId) {
        lock_mutex(&self.0).entry(call_id).or_default();
    }

    pub(super) fn unregister_call(&self, call_id: CallId) {
        // Frees the parts after the lock is released.
        let _parts = lock_mutex(&self.0).remove(&call_id);
    }

    pub(super) fn list_calls(&self) -> Vec<CallId> {
        lock_mutex(&self.0).keys().copied().collect()
    }

    /// Reads and caches `part` if its call is registered and lacks it. Missing or corrupt audio is
    /// left for [`Self::collect_frames`] to report.
    pub(super) fn digest_part(
        &self,
        archive: &Archive,
        call_id: CallId,
        part: AudioPart,
    ) -> Result<(), Error> {
        let is_needed = lock_mutex(&self.0)
            .get(&call_id)
            .is_some_and(|parts| parts.iter().all(|(cached, _)| *cached != part));
        if !is_needed {
            return Ok(());
        }
        let mut frames = LoggedFrames::default();
        match archive.read_frames(&[part], part.first_frame..part.end_frame()) {
            Err(error) if is_data_loss(&error) => return Ok(()),
            result => append_packed(&mut frames, &result?),
        }
        if let Some(parts) = lock_mutex(&self.0).get_mut(&call_id) {
            parts.push((part, Arc::new(frames)));
        }
        Ok(())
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
                result => append_packed(&mut frames, &result?),
            }
        }
        Ok((frames, None))
    }

    fn find_part(&self, call_id: CallId, part: &AudioPart) -> Option<Arc<LoggedFrames>> {
        let calls = lock_mutex(&self.0);
        let (_, digests) = calls
            .get(&call_id)?
            .iter()
            .find(|(cached, _)| cached == part)?;
        Some(Arc::clone(digests))
    }
}

/// Missing or corrupt audio is a violation to report, not a failure to retry.
pub(super) fn is_data_loss(error: &Error) -> bool {
    matches!(
        error,
        Error::NotFound(_) | Error::Corrupt { .. } | Error::MissingFrame(_)
    )
}

fn append_packed(frames: &mut LoggedFrames, bytes: &[u8]) {
    frames.append_frames(parse_packed(bytes).expect("readers return whole frames"));
}
