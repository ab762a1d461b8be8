//! The log replica's archive operations as values, so that a sans-IO core can emit them.

use std::ops::Range;

use kiln_protocol::CallId;
use kiln_protocol::sequence::{Append, Entry};

use crate::changes::IMPORT_STREAM;
use crate::{Archive, AudioPart, Error, Manifest, PackPart, Recording};

/// An archive operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// [`Archive::append_after_entries`].
    AppendToSequence(Box<Append>, Vec<Entry>),
    /// [`Archive::put_pack`].
    PutPack {
        /// The pack's content.
        parts: Vec<PackPart>,
    },
    /// [`Archive::put_manifest`].
    PutManifest(Manifest),
    /// [`Archive::has_manifest`]. A manifest that exists is announced, because its writer may have
    /// failed before that.
    HasManifest(CallId),
    /// [`Archive::read_recording`].
    ReadFrames {
        /// The call's parts, ordered by their ends.
        parts: Vec<AudioPart>,
        /// The frame indexes to read.
        frames: Range<u32>,
    },
}

/// The result of a successful [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The entries of a business key.
    Sequence(Vec<Entry>),
    /// The pack is durable. Holds a reference to each part, in request order.
    PackStored(Vec<AudioPart>),
    /// This manifest or an earlier one of the call is durable.
    ManifestStored,
    /// Whether the call has a durable manifest.
    ManifestExists(bool),
    /// The frames that were read.
    Frames(Recording),
}

impl Archive {
    /// Runs `request` on the calling thread.
    pub fn execute(&self, request: Request) -> Result<Response, Error> {
        match request {
            Request::PutPack { parts } => self.put_pack(parts).map(Response::PackStored),
            Request::PutManifest(manifest) => self
                .put_manifest(&manifest)
                .map(|()| Response::ManifestStored),
            Request::HasManifest(call_id) => {
                let exists = self.has_manifest(call_id)?;
                if exists {
                    self.append_change_list(IMPORT_STREAM, None, vec![call_id])?;
                }
                Ok(Response::ManifestExists(exists))
            }
            Request::AppendToSequence(append, known_entries) => {
                if append.is_deferred() {
                    self.add_deferred_call(append.entry.call_id)?;
                }
                (self.append_after_entries(&append, known_entries)).map(Response::Sequence)
            }
            Request::ReadFrames { parts, frames } => {
                self.read_recording(&parts, frames).map(Response::Frames)
            }
        }
    }
}

/// A deterministic archive for simulations, with a switch for outages.
pub struct MemoryArchive {
    /// The content, which stays readable during an outage.
    pub archive: Archive,
    /// While set, [`Self::execute`] fails.
    pub is_unavailable: bool,
}

impl Default for MemoryArchive {
    fn default() -> Self {
        Self {
            archive: Archive::in_memory(),
            is_unavailable: false,
        }
    }
}

impl MemoryArchive {
    /// Runs `request` at once.
    pub fn execute(&self, request: Request) -> Result<Response, Error> {
        if self.is_unavailable {
            return Err(Error::Unavailable("simulated outage".to_owned()));
        }
        self.archive.execute(request)
    }
}
