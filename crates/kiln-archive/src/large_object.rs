//! Streaming of packs. In a directory they bypass the page cache and can reuse files.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::SystemTime;

use bytes::{Buf, Bytes};
use kiln_store::{BulkReader, write_bulk_file};
use object_store::path::Path;
use tempfile::TempPath;

use crate::directory_sync::sync_directory;
use crate::ownership::assign_archive_owner;
use crate::{Archive, Error};

/// Holds the packs that are being written, and recycled ones.
pub(crate) const STAGING_PATH: &str = "staging";
const SPARE_EXTENSION: &str = "spare";
/// A few seconds of packs at full load.
const MAX_STAGED_FILE_COUNT: usize = 128;

impl Archive {
    /// Stores an object without delaying the syncs of journals on the same disk. See
    /// [`write_bulk_file`] for `write_content`, which writes `byte_count` bytes.
    /// On S3 it never replaces an object, because a
    /// request that timed out can be applied after an erasure.
    pub(crate) fn put_large_object(
        &self,
        path: &Path,
        byte_count: usize,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<Bytes>,
    ) -> Result<(), Error> {
        let Some(directory) = self.get_directory() else {
            let mut content = Vec::with_capacity(byte_count);
            let header = write_content(&mut content)?;
            content[..header.len()].copy_from_slice(&header);
            return self.put_if_absent(path, content.into()).map(drop);
        };
        self.check_identity()?;
        let staging_directory = directory.join(STAGING_PATH);
        create_subdirectories(directory, &staging_directory)?;
        let staged =
            TempPath::try_from_path(staging_directory.join(self.generate_id().to_string()))?;
        // Only one process succeeds in renaming a spare.
        let _is_recycled = list_spares(&staging_directory, byte_count)?
            .any(|spare| fs::rename(spare, &staged).is_ok());
        let mut options = File::options();
        options.write(true).create(true).mode(0o600);
        write_bulk_file(&options.open(&staged)?, write_content)?;
        assign_archive_owner(directory, &staged)?;
        let target = directory.join(path.as_ref());
        let parent = target.parent().unwrap_or(directory);
        create_subdirectories(directory, parent)?;
        staged.persist(&target).map_err(|error| error.error)?;
        for ancestor in parent
            .ancestors()
            .take_while(|path| path.starts_with(directory))
        {
            sync_directory(ancestor)?;
        }
        self.check_identity()
    }

    pub(crate) fn open_large_object(&self, path: &Path) -> Result<Box<dyn Read>, Error> {
        let Some(directory) = self.get_directory() else {
            return Ok(Box::new(self.get_object(path)?.reader()));
        };
        self.check_identity()?;
        match File::open(directory.join(path.as_ref())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(Error::NotFound(path.to_string()))
            }
            file => Ok(Box::new(BulkReader::new(file?)?)),
        }
    }

    pub(crate) fn recycle_large_object(&self, path: &Path) -> Result<(), Error> {
        if let Some(directory) = self.get_directory() {
            let staging_directory = directory.join(STAGING_PATH);
            let spare = staging_directory.join(format!("{}.{SPARE_EXTENSION}", self.generate_id()));
            if fs::read_dir(staging_directory)?.count() < MAX_STAGED_FILE_COUNT
                && fs::rename(directory.join(path.as_ref()), spare).is_ok()
            {
                return Ok(());
            }
        }
        self.delete_object(path)
    }

    /// Removes the partial packs that killed processes left in a directory archive, and old spares.
    pub fn remove_abandoned_packs(&self) -> Result<(), Error> {
        let Some(directory) = self.get_directory() else {
            return Ok(());
        };
        let cutoff = SystemTime::now() - crate::MAX_WRITE_DURATION;
        self.check_identity()?;
        create_subdirectories(directory, &directory.join(STAGING_PATH))?;
        assign_archive_owner(directory, &directory.join(STAGING_PATH))?;
        for entry in fs::read_dir(directory.join(STAGING_PATH))? {
            let entry = entry?;
            // Another process may rename or remove the file at any time.
            if entry
                .metadata()
                .and_then(|metadata| metadata.modified())
                .is_ok_and(|time| time < cutoff)
            {
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

/// Returns the recycled files, closest to `byte_count` first, so that few blocks are freed or allocated.
fn list_spares(
    directory: &std::path::Path,
    byte_count: usize,
) -> io::Result<impl Iterator<Item = PathBuf>> {
    let paths = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    let mut spares: Vec<_> = paths
        .filter(|path| path.extension() == Some(SPARE_EXTENSION.as_ref()))
        .filter_map(|path| {
            Some((
                path.metadata().ok()?.len().abs_diff(byte_count as u64),
                path,
            ))
        })
        .collect();
    spares.sort_unstable();
    Ok(spares.into_iter().map(|(_, path)| path))
}

/// Never creates `root`, which may have been moved or unmounted.
pub(crate) fn create_subdirectories(
    root: &std::path::Path,
    path: &std::path::Path,
) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| path != root) else {
        return Ok(());
    };
    create_subdirectories(root, parent)?;
    match fs::create_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}
