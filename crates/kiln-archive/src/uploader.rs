//! Uploads a replica's packs so that neither a late write nor a stale replica undoes an erasure.
//!
//! An erasure appends to [`ERASURE_STREAM`] and then lists the packs. An upload stores its pack and
//! then reads that stream. So one of the two sees the other, and removes the audio.

use std::collections::HashSet;
use std::sync::{Mutex, MutexGuard};

use kiln_protocol::CallId;

use crate::{Archive, AudioPart, ERASURE_STREAM, Error, ObjectId, PackPart};

/// Erasures before the first upload that are still read, in case they raced with it.
const INITIAL_LIST_COUNT: u64 = 16;
const MAX_CANCELLATIONS_PER_UPLOAD: usize = 16;

#[derive(Default)]
pub(crate) struct Uploader {
    /// Packs whose upload failed. Nothing refers to them, but the store may still apply the write.
    failed_pack_ids: Mutex<Vec<ObjectId>>,
    erasures: Mutex<Erasures>,
}

#[derive(Default)]
struct Erasures {
    read_list_count: Option<u64>,
    call_ids: HashSet<CallId>,
    /// A list has been read since the last [`Uploader::poll_erasure`].
    has_new_list: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Uploader {
    pub fn upload_pack(
        &self,
        archive: &Archive,
        parts: Vec<PackPart>,
    ) -> Result<Vec<AudioPart>, Error> {
        archive.check_identity_if_due()?;
        let pack_id = archive.generate_id();
        let mut call_ids: HashSet<_> = parts.iter().map(|part| part.call_id).collect();
        let result = archive.put_pack_as(pack_id, parts).and_then(|parts| {
            self.read_erasures(archive)?;
            call_ids = &call_ids & &lock(&self.erasures).call_ids;
            if !call_ids.is_empty() {
                archive.erase_from_pack(pack_id, |call_id| call_ids.contains(&call_id))?;
            }
            Ok(parts)
        });
        match result {
            Ok(_) => self.cancel_failed_uploads(archive),
            Err(_) => lock(&self.failed_pack_ids).push(pack_id),
        }
        result
    }

    /// Stores an empty pack under each id, which the put-if-absent of a late write cannot replace.
    pub fn cancel_failed_uploads(&self, archive: &Archive) {
        for _ in 0..MAX_CANCELLATIONS_PER_UPLOAD {
            let Some(pack_id) = lock(&self.failed_pack_ids).pop() else {
                return;
            };
            if archive.put_empty_pack(pack_id).is_err() {
                return lock(&self.failed_pack_ids).push(pack_id);
            }
        }
    }

    pub fn poll_erasure(&self) -> bool {
        std::mem::take(&mut lock(&self.erasures).has_new_list)
    }

    fn read_erasures(&self, archive: &Archive) -> Result<(), Error> {
        let read_list_count = lock(&self.erasures).read_list_count;
        let mut index = match read_list_count {
            Some(count) => count,
            None => archive
                .find_stream_length(ERASURE_STREAM, 0)?
                .saturating_sub(INITIAL_LIST_COUNT),
        };
        loop {
            let result = archive.read_change_list(ERASURE_STREAM, index);
            let mut erasures = lock(&self.erasures);
            match result {
                Err(Error::NotFound(_)) => {
                    erasures.read_list_count = Some(index);
                    return Ok(());
                }
                Err(Error::Corrupt { .. }) => {}
                result => erasures.call_ids.extend(result?.call_ids),
            }
            erasures.has_new_list = true;
            index += 1;
        }
    }
}
