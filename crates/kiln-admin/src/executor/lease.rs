//! Spares all but one executor the work. Safety does not depend on it.

use kiln_archive::Archive;
use kiln_net::read_unix_ms;
use serde::{Deserialize, Serialize};

use crate::Error;

const COLLECTION: &str = "executor";
const DOCUMENT_NAME: &str = "lease";
/// Deferred actions wait this long after the holder has failed.
const DURATION_MS: u64 = 20_000;

/// The claim of one executor to do the work.
#[derive(Deserialize, Serialize)]
pub struct ExecutorLease {
    name: String,
    unix_ms: u64,
    /// A holder that is not ready may be cut off from everything but the archive.
    #[serde(default)]
    is_ready: bool,
}

impl ExecutorLease {
    /// Takes or renews the lease for `name`, and returns whether it did. Repeat it every few seconds.
    /// Another executor keeps its lease, unless only this one `is_ready`.
    pub fn acquire(archive: &Archive, name: &str, is_ready: bool) -> Result<bool, Error> {
        if Self::read_other(archive, name)?.is_some_and(|other| other.is_ready || !is_ready) {
            return Ok(false);
        }
        let lease = Self {
            name: name.into(),
            unix_ms: read_unix_ms(),
            is_ready,
        };
        let json = serde_json::to_vec(&lease).map_err(std::io::Error::from)?;
        archive.replace_document(COLLECTION, DOCUMENT_NAME, json.into())?;
        Ok(true)
    }

    /// Returns the lease if it has not expired, and its holder is not `name`.
    pub(super) fn read_other(archive: &Archive, name: &str) -> Result<Option<Self>, Error> {
        let lease = crate::read_json::<Self>(archive, COLLECTION, DOCUMENT_NAME);
        let lease = Error::collect_damage(lease, &mut Vec::new())?.flatten();
        Ok(lease.filter(|lease| {
            lease.name != name && lease.unix_ms.abs_diff(read_unix_ms()) < DURATION_MS
        }))
    }
}
