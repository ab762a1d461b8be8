//! Runs a replica's archive requests, once the archive is known to be the one that its group uses.
//!
//! Manifests are tombstones, so an empty archive in place of the real one would revive closed
//! calls. A replica stores the archive's id beside its journal. With an empty disk it takes the id
//! from a peer, and only a group that has never had an archive initializes one.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kiln_archive::{ArchiveWorker, Error, Request, Response};
use kiln_protocol::Timestamp;

use crate::{Replica, RunError};

const ID_FILE_NAME: &str = "archive-id";
/// The replica's own request ids start at 1.
const VERIFICATION_REQUEST_ID: u64 = 0;
const VERIFICATION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct ArchiveLink {
    worker: ArchiveWorker,
    journal_directory: PathBuf,
    stored_id: Option<u64>,
    is_verified: bool,
    /// `Timestamp::MAX` while a verification is in flight, and after it has succeeded.
    verification_deadline: Timestamp,
    warning_deadline: Timestamp,
}

impl ArchiveLink {
    pub fn new(worker: ArchiveWorker, journal_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            worker,
            journal_directory: journal_directory.to_owned(),
            stored_id: read_id_file(journal_directory)?,
            is_verified: false,
            verification_deadline: Timestamp::ZERO,
            warning_deadline: Timestamp::ZERO,
        })
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Until the archive is verified, the replica's requests fail as they do in an outage.
    pub fn submit_requests(&mut self, replica: &mut Replica, now: Timestamp) {
        while let Some((request_id, request)) = replica.poll_archive_request() {
            if self.is_verified {
                self.worker.submit_request(request_id, request);
            } else {
                replica.handle_archive_response(request_id, None, now);
            }
        }
        if now >= self.verification_deadline {
            let peer_ids = replica.list_peer_archive_ids(now);
            let request = match self.stored_id.or(peer_ids.iter().find_map(|id| *id)) {
                Some(id) => Request::VerifyId(id),
                // At most one replica loses its disk, so two without an id are a new group.
                None if !peer_ids.is_empty() => Request::Initialize,
                None => return,
            };
            self.verification_deadline = Timestamp::MAX;
            self.worker.submit_request(VERIFICATION_REQUEST_ID, request);
        }
    }

    pub fn handle_responses(
        &mut self,
        replica: &mut Replica,
        now: Timestamp,
    ) -> Result<(), RunError> {
        while let Some((request_id, result)) = self.worker.poll_response() {
            let response = match result {
                Err(error @ Error::WrongArchive { .. }) => return Err(error.into()),
                Err(error) if now >= self.warning_deadline => {
                    self.warning_deadline = now + WARNING_INTERVAL;
                    tracing::warn!(%error, "an archive request failed");
                    None
                }
                result => result.ok(),
            };
            if request_id != VERIFICATION_REQUEST_ID {
                replica.handle_archive_response(request_id, response, now);
            } else if let Some(Response::Id(id)) = response {
                if self.stored_id.replace(id).is_none() {
                    write_id_file(&self.journal_directory, id)?;
                }
                self.is_verified = true;
            } else {
                self.verification_deadline = now + VERIFICATION_RETRY_INTERVAL;
            }
        }
        replica.set_archive_id(self.stored_id);
        Ok(())
    }

    /// Fails if both peers use another archive, as after a first start with unequal settings.
    pub fn check_peers(&self, replica: &Replica, now: Timestamp) -> Result<(), RunError> {
        match (self.stored_id, &replica.list_peer_archive_ids(now)[..]) {
            (Some(id), &[Some(first), Some(second)]) if id != first && id != second => {
                Err(RunError::ArchiveMismatch {
                    archive_id: id,
                    id_file: self.journal_directory.join(ID_FILE_NAME),
                })
            }
            _ => Ok(()),
        }
    }
}

/// A corrupt file counts as missing, so the id comes from a peer.
fn read_id_file(directory: &Path) -> io::Result<Option<u64>> {
    let content = match fs::read(directory.join(ID_FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => String::from_utf8_lossy(&result?).into_owned(),
    };
    let id = content.split(' ').next().and_then(|id| id.parse().ok());
    Ok(id.filter(|&id| content == format_id_file(id)))
}

fn write_id_file(directory: &Path, id: u64) -> io::Result<()> {
    let path = directory.join(ID_FILE_NAME);
    fs::write(&path, format_id_file(id))?;
    File::open(path)?.sync_all()?;
    File::open(directory)?.sync_all()
}

/// The id and its checksum.
fn format_id_file(id: u64) -> String {
    format!("{id} {:x}\n", xxhash_rust::xxh3::xxh3_64(&id.to_le_bytes()))
}
