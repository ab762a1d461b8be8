//! The archive's marker and random id. A location without them is unavailable, never empty: there
//! an archived call would have no tombstone, and a replica would delete what it uploaded.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use object_store::{ObjectStoreExt, PutMode};

use crate::directory_sync::sync_directory;
use crate::envelope::{decode_envelope, encode_envelope, retry_corrupt};
use crate::error::allow_missing;
use crate::{Archive, Error, Settings};

pub(crate) const MARKER_PATH: &str = "kiln-archive";
pub(crate) const ID_PATH: &str = "archive-id";
/// A directory is checked around every operation instead, because it can be moved or unmounted.
const S3_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Identity {
    /// The first id that this handle read.
    id: OnceLock<u64>,
    checked_at: Mutex<Option<Instant>>,
}

impl Settings {
    /// Returns whether a configured `directory` lacks its marker.
    pub fn is_unmounted(&self) -> bool {
        self.must_exist && !self.directory.join(MARKER_PATH).exists()
    }
}

impl Archive {
    /// Opens the archive and [initializes](Self::initialize) it.
    pub fn create(settings: &Settings) -> Result<Self, Error> {
        let archive = Self::open(settings)?;
        archive.initialize().map(|_| archive)
    }

    /// Returns the archive's id. An empty location becomes an archive first, so only a log group
    /// that has never had one may call this.
    pub fn initialize(&self) -> Result<u64, Error> {
        if let Some(directory) = self.get_directory() {
            create_directory(directory, self.must_exist()).map_err(|cause| {
                Error::InvalidSetting {
                    key: "directory",
                    cause,
                }
            })?;
        }
        self.put_marker()?;
        let new_id = encode_envelope(&(self.generate_id().to_u128() as u64));
        self.block_on(self.put_conditionally(&ID_PATH.into(), new_id.into(), PutMode::Create))?;
        self.sync_parent_directory(&ID_PATH.into())?;
        if self.list_call_partitions(0..=u64::MAX)?.is_empty() {
            self.confirm_parked_markers()?;
        }
        self.read_id()
    }

    /// [Initializes](Self::initialize) a directory that has its marker and no other object.
    pub fn initialize_if_empty(&self) -> Result<(), Error> {
        let Some(Ok(entries)) = self.get_directory().map(fs::read_dir) else {
            return Ok(());
        };
        let names = entries.flatten().map(|entry| entry.file_name());
        if names.filter(|name| name != "lost+found").eq([MARKER_PATH]) {
            self.initialize()?;
        }
        Ok(())
    }

    /// Returns the id without creating it.
    pub fn read_id(&self) -> Result<u64, Error> {
        self.read_message(&ID_PATH.into())
    }

    /// Returns [`Error::WrongArchive`], and writes nothing, if the location has no id or another
    /// one than `expected`. A damaged id is repaired.
    pub fn verify_id(&self, expected: u64) -> Result<(), Error> {
        match retry_corrupt(|| self.find_id()) {
            Ok(Some(id)) if id == expected => {}
            Ok(actual) => return Err(self.build_wrong_archive_error(expected, actual)),
            Err(Error::Corrupt { .. }) => {
                self.put_object(&ID_PATH.into(), encode_envelope(&expected).into())?
            }
            Err(error) => return Err(error),
        }
        self.identity().id.get_or_init(|| expected);
        self.check_identity()?;
        // A copy of the archive may be on a server that ignores conditional PUTs.
        self.put_marker()
    }

    /// Fails unless the location holds the archive that this handle first saw there.
    pub(crate) fn check_identity(&self) -> Result<(), Error> {
        let build_missing_error = |object| Error::MissingMarker {
            location: self.format_location(),
            object,
        };
        match self.get_directory() {
            Some(directory) if !directory.join(MARKER_PATH).try_exists()? => {
                return Err(build_missing_error(MARKER_PATH));
            }
            None if !self.is_s3() => return Ok(()),
            _ => {}
        }
        match self.find_id() {
            Ok(None) => Err(build_missing_error(ID_PATH)),
            Ok(Some(id)) => match *self.identity().id.get_or_init(|| id) {
                expected if expected == id => Ok(()),
                expected => Err(self.build_wrong_archive_error(expected, Some(id))),
            },
            Err(Error::Corrupt { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::check_identity`], but a recent success on S3 suffices.
    pub(crate) fn check_identity_if_due(&self) -> Result<(), Error> {
        let lock = || self.identity().checked_at.lock().expect("no holder panics");
        if !self.is_s3() || lock().is_none_or(|time| time.elapsed() >= S3_CHECK_INTERVAL) {
            self.check_identity()?;
            *lock() = self.is_s3().then(Instant::now);
        }
        Ok(())
    }

    fn find_id(&self) -> Result<Option<u64>, Error> {
        let path = ID_PATH.into();
        let content = self.block_on(async { self.store().get(&path).await?.bytes().await });
        let content = allow_missing(content.map_err(Error::from))?;
        content
            .map(|content| decode_envelope(&path, &content))
            .transpose()
    }

    /// Creates the marker. A second creation must fail, or the store would overwrite tombstones.
    fn put_marker(&self) -> Result<(), Error> {
        let create_marker = || {
            let content = "Kiln call archive\n".into();
            self.block_on(self.put_conditionally(&MARKER_PATH.into(), content, PutMode::Create))
                .map_err(|error| Error::Unavailable(error.to_string()))
        };
        if create_marker()? && create_marker()? {
            return Err(Error::Unavailable(
                "the server ignores `If-None-Match` on PUT".to_owned(),
            ));
        }
        Ok(())
    }

    fn build_wrong_archive_error(&self, expected: u64, actual: Option<u64>) -> Error {
        Error::WrongArchive {
            location: self.format_location(),
            expected,
            actual,
        }
    }
}

/// An error is the cause of an invalid `directory` setting.
fn create_directory(directory: &std::path::Path, must_exist: bool) -> Result<(), String> {
    let name = directory.display();
    if must_exist && !fs::exists(directory.join(MARKER_PATH)).unwrap_or(false) {
        return Err(format!(
            "{name} has no {MARKER_PATH} file; mount the directory, or for a new archive run `touch {name}/{MARKER_PATH}`"
        ));
    }
    let missing_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    let mut changed_directories = directory.ancestors().take(missing_count + 1);
    (DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory))
    .and_then(|()| changed_directories.try_for_each(sync_directory))
    .map_err(|error| format!("{name}: {error}"))
}
