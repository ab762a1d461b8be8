//! Segment files in a directory: preallocation, recycling and direct I/O.
//!
//! A live file is named `<segment>-<salt>.segment`. Deletion renames it to `.spare`. Reusing a
//! spare overwrites allocated blocks, so its syncs write no file system metadata.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::aligned_buffer::{AlignedBuffer, PAGE_BYTES};
use crate::direct_io::{CHUNK_BYTES, enable_direct_io, read_unaligned};
use crate::segments::Device;
use crate::{IoMode, Location, Settings};

/// An unused spare is unlinked after this long, which frees its space and removes old content.
const SPARE_LIFETIME: Duration = Duration::from_secs(30);
const LIVE_EXTENSION: &str = "segment";
const SPARE_EXTENSION: &str = "spare";

struct SegmentFile {
    file: File,
    path: PathBuf,
    salt: u32,
}

pub(crate) struct FileDevice {
    settings: Settings,
    /// Holds the exclusive lock, and syncs creations and renames.
    directory: File,
    files: Mutex<BTreeMap<u32, Arc<SegmentFile>>>,
    /// Spare files with their deletion times, oldest first.
    spares: Mutex<VecDeque<(PathBuf, Instant)>>,
}

impl FileDevice {
    pub fn open(settings: &Settings) -> Result<Self, TryLockError> {
        let directory = create_directory(&settings.directory).map_err(TryLockError::Error)?;
        directory.try_lock()?;
        let device = Self {
            settings: settings.clone(),
            directory,
            files: Mutex::default(),
            spares: Mutex::default(),
        };
        device.open_existing_files().map_err(TryLockError::Error)?;
        Ok(device)
    }

    pub fn remove_expired_spares(&self) {
        let pop_expired = || {
            self.spares
                .lock()
                .pop_front_if(|(_, time)| time.elapsed() >= SPARE_LIFETIME)
        };
        while let Some((path, _)) = pop_expired() {
            if let Err(error) = fs::remove_file(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot remove a spare segment file");
            }
        }
    }

    /// Returns the size at which the journal would fill the file system.
    pub fn measure_capacity(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let segment_bytes = u64::from(self.settings.segment_bytes);
        let live_count = self.files.lock().len();
        let allocated_bytes = (live_count + self.spares.lock().len()) as u64 * segment_bytes;
        Ok(available_bytes.saturating_add(allocated_bytes))
    }

    fn open_existing_files(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.settings.directory)? {
            let path = entry?.path();
            match parse_file_name(&path) {
                Some((segment, salt, LIVE_EXTENSION)) => {
                    let file = self.open_file(&path)?;
                    // A killed process may have left a write unsynced, and the scan will accept it.
                    file.sync_data()?;
                    if self
                        .files
                        .lock()
                        .insert(segment, Arc::new(SegmentFile { file, path, salt }))
                        .is_some()
                    {
                        return Err(io::Error::other(format!(
                            "two files have segment number {segment}"
                        )));
                    }
                }
                Some((_, _, SPARE_EXTENSION)) => {
                    self.spares.lock().push_back((path, Instant::now()))
                }
                _ => {}
            }
        }
        sync_directory(&self.directory)
    }

    fn open_file(&self, path: &Path) -> io::Result<File> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(path)?;
        if self.settings.io_mode == IoMode::Direct {
            enable_direct_io(&file)?;
        }
        Ok(file)
    }

    /// Reserves the whole segment, so that a full disk fails here and not in a later write.
    fn preallocate_file(&self, file: &File) -> io::Result<()> {
        let length = u64::from(self.settings.segment_bytes);
        if file.metadata()?.len() >= length {
            return Ok(());
        }
        match rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, length) {
            Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(length)?,
            result => result?,
        }
        file.sync_all()
    }

    fn get_file(&self, segment: u32) -> io::Result<Arc<SegmentFile>> {
        self.files
            .lock()
            .get(&segment)
            .cloned()
            .ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Device for FileDevice {
    fn list_segments(&self) -> Vec<(u32, u32)> {
        self.files
            .lock()
            .iter()
            .map(|(&segment, file)| (segment, file.salt))
            .collect()
    }

    fn create_segment(&self, segment: u32) -> io::Result<u32> {
        let salt = rand::random();
        let path = self
            .settings
            .directory
            .join(format!("{segment:010}-{salt:08x}.{LIVE_EXTENSION}"));
        let spare = self.spares.lock().pop_back();
        if let Some((spare_path, _)) = spare {
            fs::rename(spare_path, &path)?;
        }
        let file = self.open_file(&path)?;
        let result = self
            .preallocate_file(&file)
            .and_then(|()| sync_directory(&self.directory));
        if let Err(error) = result {
            fs::remove_file(&path)?;
            return Err(error);
        }
        self.files
            .lock()
            .insert(segment, Arc::new(SegmentFile { file, path, salt }));
        Ok(salt)
    }

    fn write_synced(&self, segment: u32, offset: u32, bytes: &[u8]) -> io::Result<()> {
        let file = &self.get_file(segment)?.file;
        file.write_all_at(bytes, offset.into())?;
        file.sync_data()
    }

    fn read_segment(&self, segment: u32) -> io::Result<Bytes> {
        let file = &self.get_file(segment)?.file;
        let length = file.metadata()?.len() as usize;
        let mut buffer = AlignedBuffer::with_capacity(length.next_multiple_of(PAGE_BYTES));
        buffer.resize(length.next_multiple_of(PAGE_BYTES));
        let mut filled = 0;
        while filled < length {
            let chunk_end = buffer.len().min(filled + CHUNK_BYTES);
            match file.read_at(&mut buffer[filled..chunk_end], filled as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => filled += count,
            }
        }
        Ok(Bytes::from_owner(buffer).slice(..length))
    }

    fn read_location(&self, location: Location, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let range = location.offset as usize..location.end().offset as usize;
        read_unaligned(&self.get_file(location.segment)?.file, range, visit)
    }

    fn delete_segment(&self, segment: u32) -> io::Result<()> {
        let Some(file) = self.files.lock().remove(&segment) else {
            return Ok(());
        };
        let spare_path = file.path.with_extension(SPARE_EXTENSION);
        fs::rename(&file.path, &spare_path)?;
        self.spares.lock().push_back((spare_path, Instant::now()));
        Ok(())
    }
}

/// Opens `path`, first creating it and any missing ancestors durably, for the owner only.
fn create_directory(path: &Path) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    if let Some(parent_path) = path.parent().filter(|_| !path.is_dir()) {
        let parent = create_directory(parent_path)?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&path)?;
        sync_directory(&parent)?;
    }
    File::open(path)
}

/// Splits a file name into segment number, salt and extension.
fn parse_file_name(path: &Path) -> Option<(u32, u32, &str)> {
    let (segment, salt) = path.file_stem()?.to_str()?.split_once('-')?;
    Some((
        segment.parse().ok()?,
        u32::from_str_radix(salt, 16).ok()?,
        path.extension()?.to_str()?,
    ))
}

fn sync_directory(directory: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::record_durable_names(directory);
    directory.sync_all()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    thread_local! {
        /// The directory entries that any file system would keep in a power loss.
        static DURABLE_NAMES: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
    }

    pub fn record_durable_names(directory: &File) {
        for entry in rustix::fs::Dir::read_from(directory).unwrap() {
            let name = entry.unwrap().file_name().to_string_lossy().into_owned();
            DURABLE_NAMES.with_borrow_mut(|names| names.push(name));
        }
    }

    #[test]
    fn path_of_a_new_or_recycled_segment_is_durable() {
        let root = tempfile::tempdir().unwrap();
        let settings = Settings {
            directory: root.path().join("nested/log"),
            segment_bytes: PAGE_BYTES as u32,
            ..Settings::default()
        };
        let device = FileDevice::open(&settings).unwrap();
        for segment in 0..2 {
            device.create_segment(segment).unwrap();
            let path = device.get_file(segment).unwrap().path.clone();
            for name in path.strip_prefix(root.path()).unwrap() {
                let is_durable = DURABLE_NAMES
                    .with_borrow(|names| names.iter().any(|durable| name == durable.as_str()));
                assert!(is_durable, "the entry {name:?} is not synced");
            }
            device.delete_segment(segment).unwrap();
        }
    }
}
