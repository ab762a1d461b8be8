//! The archive's random id, by which log replicas detect that the configured location has changed.

use crate::envelope::{decode_envelope, encode_envelope};
use crate::{Archive, Error};

const ID_PATH: &str = "archive-id";

impl Archive {
    /// Returns the archive's id. An empty bucket or prefix becomes an archive first.
    pub fn initialize(&self) -> Result<u64, Error> {
        if self.is_s3() {
            self.put_marker()?;
        }
        let new_id = self.generate_id().to_u128() as u64;
        self.put_if_absent(&ID_PATH.into(), encode_envelope(&new_id).into())?;
        self.sync_parent_directory(&ID_PATH.into())?;
        self.read_id()
    }

    /// Returns [`Error::WrongArchive`], and writes nothing, unless the archive's id is `expected`.
    pub fn verify_id(&self, expected: u64) -> Result<(), Error> {
        let actual = match self.read_id() {
            // A copy of the archive may be on a server that ignores conditional PUTs.
            Ok(id) if id == expected => return self.put_marker(),
            Ok(id) => Some(id),
            Err(Error::NotFound(_)) => None,
            Err(Error::MissingMarker(_)) if self.is_s3() => None,
            Err(error) => return Err(error),
        };
        Err(Error::WrongArchive {
            location: self.format_location(),
            expected,
            actual,
        })
    }

    /// Returns the id without creating it.
    pub fn read_id(&self) -> Result<u64, Error> {
        let path = ID_PATH.into();
        decode_envelope(&path, &self.get_object(&path)?)
    }
}
