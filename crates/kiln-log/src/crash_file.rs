//! Keeps a replica's crash record on the memory file system, which a reboot empties.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};

use crate::CrashRecordUpdate;

const DIRECTORY: &str = "/dev/shm";
const NAME_PREFIX: &str = "kiln-log-";
const TMPFS_MAGIC: u32 = 0x0102_1994;
/// An older file is of a replica that was never restarted.
const MAX_FILE_AGE: Duration = Duration::from_secs(600);

/// Without the file, the next process recovers from its peers. Only an outdated one would be unsafe.
pub(crate) struct CrashFile {
    path: PathBuf,
    file: Option<File>,
}

impl CrashFile {
    /// Also returns the record of the previous process with `key`, and removes it.
    pub fn open(key: &str) -> (Self, Option<Vec<u8>>) {
        let hash = xxhash_rust::xxh3::xxh3_128(key.as_bytes());
        let path = Path::new(DIRECTORY).join(format!("{NAME_PREFIX}{hash:032x}"));
        let record = take_record(&path).ok();
        remove_old_files();
        (Self { path, file: None }, record)
    }

    /// Fails only if an outdated record remains.
    pub fn apply_update(&mut self, update: CrashRecordUpdate) -> io::Result<()> {
        let bytes = match update {
            CrashRecordUpdate::Append(bytes) => bytes,
            CrashRecordUpdate::Replace(bytes) => {
                self.discard_record()?;
                let mut options = File::options();
                options.write(true).create_new(true).mode(0o600);
                self.file = options.open(&self.path).ok();
                bytes
            }
        };
        match self.file.as_mut().map(|file| file.write_all(&bytes)) {
            Some(Err(_)) => self.discard_record(),
            _ => Ok(()),
        }
    }

    pub fn discard_record(&mut self) -> io::Result<()> {
        match self.file.take().map(|_| fs::remove_file(&self.path)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

/// Any user can create files in `DIRECTORY`, and one on a disk could have been rolled back.
fn take_record(path: &Path) -> io::Result<Vec<u8>> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    fs::remove_file(path)?;
    let metadata = file.metadata()?;
    if metadata.uid() != rustix::process::geteuid().as_raw()
        || metadata.nlink() > 0
        || rustix::fs::fstatfs(&file)?.f_type as u32 != TMPFS_MAGIC
    {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut record = Vec::new();
    file.read_to_end(&mut record)?;
    Ok(record)
}

fn remove_old_files() {
    for entry in fs::read_dir(DIRECTORY).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let hash = name
            .to_str()
            .and_then(|name| name.strip_prefix(NAME_PREFIX));
        if hash.is_some_and(|hash| hash.len() == 32 && u128::from_str_radix(hash, 16).is_ok())
            && let Ok(modified_at) = entry.metadata().and_then(|metadata| metadata.modified())
            && modified_at.elapsed().is_ok_and(|age| age > MAX_FILE_AGE)
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_removes_only_the_old_records_of_other_replicas() {
        let paths = [MAX_FILE_AGE * 2, Duration::ZERO].map(|age| {
            let (mut file, _) = CrashFile::open(&rand::random::<u128>().to_string());
            file.apply_update(CrashRecordUpdate::Replace(vec![1]))
                .unwrap();
            let modified_at = std::time::SystemTime::now() - age;
            file.file.unwrap().set_modified(modified_at).unwrap();
            file.path
        });
        CrashFile::open(&rand::random::<u128>().to_string());
        assert_eq!(
            paths.map(|path| fs::remove_file(path).is_ok()),
            [false, true]
        );
    }

    #[test]
    fn record_is_read_once_unless_it_is_discarded() {
        let key = rand::random::<u128>().to_string();
        for is_discarded in [false, true] {
            let (mut file, record) = CrashFile::open(&key);
            assert_eq!(record, None);
            for update in [
                CrashRecordUpdate::Replace(vec![1]),
                CrashRecordUpdate::Replace(vec![2]),
                CrashRecordUpdate::Append(vec![3]),
            ] {
                file.apply_update(update).unwrap();
            }
            if is_discarded {
                file.discard_record().unwrap();
            }
            assert_eq!(CrashFile::open(&key).1, (!is_discarded).then(|| vec![2, 3]));
        }
    }
}
