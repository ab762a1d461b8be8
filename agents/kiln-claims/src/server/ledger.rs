//! The durable ledger: a JSON Lines file with group commit.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

use rustc_hash::FxHashSet;
use tokio::sync::{Notify, watch};
use xxhash_rust::xxh3::xxh3_64;

use crate::api::{LedgerEntry, LedgerFilter, LedgerPage};

const FILE_NAME: &str = "ledger.jsonl";
const MAX_PAGE_BYTES: u64 = 4 << 20;
/// A search holds the index's lock, which appends need, for this many entries at a time.
const SEARCH_CHUNK_ENTRIES: usize = 8192;

/// An entry's line in the file, and the hashes of the values that a [`LedgerFilter`] matches.
#[derive(Clone, Copy)]
struct IndexEntry {
    start_offset: u64,
    end_offset: u64,
    call_id_hash: u64,
    caller_number_hash: u64,
}

#[derive(Default)]
struct AppendBuffer {
    bytes: Vec<u8>,
    /// The file's length once `bytes` are written.
    end_offset: u64,
}

pub(super) struct Ledger {
    path: PathBuf,
    file: Arc<File>,
    buffer: Mutex<AppendBuffer>,
    /// Every entry in file order, including those that are not durable yet.
    index: RwLock<Vec<IndexEntry>>,
    has_appended: Notify,
    durable_length: watch::Sender<u64>,
}

/// Creates `directory` and its missing ancestors. Returns the directories that must be synced for a
/// new file in it to be durable: itself, and the parent of each created directory.
fn create_directories(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    std::fs::create_dir_all(&directory)?;
    let paths = directory.ancestors().take(missing_count + 1);
    Ok(paths.map(Path::to_path_buf).collect())
}

impl Ledger {
    /// Opens or creates the ledger in `directory` and passes each stored entry to `apply_entry`.
    pub(super) fn open(
        directory: &Path,
        mut apply_entry: impl FnMut(&LedgerEntry),
    ) -> io::Result<Self> {
        let unsynced_directories = create_directories(directory)?;
        let path = directory.join(FILE_NAME);
        let file = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)?;
        file.try_lock().map_err(|error| {
            io::Error::other(format!("another claims server uses {FILE_NAME}: {error}"))
        })?;
        let mut reader = BufReader::new(&file);
        let (mut index, mut length) = (Vec::new(), 0);
        while let Some(entry) = read_entry(&mut reader, &mut length)? {
            apply_entry(&entry);
            index_entry(&mut index, &entry, length);
        }
        // An unterminated last line is a torn write, for which no response was sent.
        file.set_len(length)?;
        file.sync_all()?;
        for path in unsynced_directories {
            File::open(path)?.sync_all()?;
        }
        Ok(Self {
            path,
            file: Arc::new(file),
            buffer: Mutex::new(AppendBuffer {
                bytes: Vec::new(),
                end_offset: length,
            }),
            index: RwLock::new(index),
            has_appended: Notify::new(),
            durable_length: watch::Sender::new(length),
        })
    }

    /// Buffers `entry` and returns the offset to pass to [`Self::wait_until_durable`].
    pub(super) fn append_entry(&self, entry: &LedgerEntry) -> u64 {
        let mut line = serde_json::to_vec(entry).expect("a ledger entry has only string keys");
        line.push(b'\n');
        let mut buffer = self.buffer.lock().expect("no holder of the lock panics");
        buffer.end_offset += line.len() as u64;
        buffer.bytes.append(&mut line);
        let mut index = self.index.write().expect("no holder of the lock panics");
        index_entry(&mut index, entry, buffer.end_offset);
        self.has_appended.notify_one();
        buffer.end_offset
    }

    pub(super) async fn wait_until_durable(&self, offset: u64) {
        let mut receiver = self.durable_length.subscribe();
        receiver
            .wait_for(|length| *length >= offset)
            .await
            .expect("self owns the sender");
    }

    /// Writes and syncs buffered entries until a write fails.
    pub(super) async fn run_group_commit(&self) -> io::Result<()> {
        loop {
            self.has_appended.notified().await;
            let (bytes, end_offset) = {
                let mut buffer = self.buffer.lock().expect("no holder of the lock panics");
                (std::mem::take(&mut buffer.bytes), buffer.end_offset)
            };
            let mut file = Arc::clone(&self.file);
            tokio::task::spawn_blocking(move || {
                file.write_all(&bytes).and_then(|()| file.sync_data())
            })
            .await??;
            self.durable_length.send_replace(end_offset);
        }
    }

    /// Reads durable entries from the byte `offset`. Blocks.
    pub(super) fn read_page(&self, offset: u64) -> io::Result<LedgerPage> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut reader =
            BufReader::new(file.take(self.durable_length.borrow().saturating_sub(offset)));
        let mut page = LedgerPage {
            entries: Vec::new(),
            next_offset: offset,
        };
        while page.next_offset - offset < MAX_PAGE_BYTES
            && let Some(entry) = read_entry(&mut reader, &mut page.next_offset)?
        {
            page.entries.push(entry);
        }
        Ok(page)
    }

    /// Reads the durable entries that match `filter`, from the byte `offset`. Blocks.
    pub(super) fn search_page(&self, offset: u64, filter: &LedgerFilter) -> io::Result<LedgerPage> {
        let [call_ids, caller_numbers] = [&filter.call_ids, &filter.caller_numbers].map(|values| {
            FxHashSet::from_iter(values.iter().map(|value| xxh3_64(value.as_bytes())))
        });
        let durable_length = *self.durable_length.borrow();
        let mut page = LedgerPage {
            entries: Vec::new(),
            next_offset: offset,
        };
        let mut page_bytes = 0;
        while page_bytes < MAX_PAGE_BYTES {
            let chunk = self.copy_index_chunk(page.next_offset, durable_length);
            let Some(last) = chunk.last() else { break };
            page.next_offset = last.end_offset;
            for entry in chunk.iter().filter(|entry| {
                call_ids.contains(&entry.call_id_hash)
                    || caller_numbers.contains(&entry.caller_number_hash)
            }) {
                let mut line = vec![0; (entry.end_offset - entry.start_offset) as usize];
                self.file.read_exact_at(&mut line, entry.start_offset)?;
                page_bytes += line.len() as u64;
                page.entries
                    .extend(read_entry(&mut &line[..], &mut { entry.start_offset })?);
            }
        }
        Ok(page)
    }

    fn copy_index_chunk(&self, start_offset: u64, end_offset: u64) -> Vec<IndexEntry> {
        let index = self.index.read().expect("no holder of the lock panics");
        let start = index.partition_point(|entry| entry.start_offset < start_offset);
        let count = index[start..].partition_point(|entry| entry.end_offset <= end_offset);
        index[start..][..count.min(SEARCH_CHUNK_ENTRIES)].to_vec()
    }
}

/// Appends `entry`, whose line ends at `end_offset`, to `index`.
fn index_entry(index: &mut Vec<IndexEntry>, entry: &LedgerEntry, end_offset: u64) {
    index.push(IndexEntry {
        start_offset: index.last().map_or(0, |last| last.end_offset),
        end_offset,
        call_id_hash: xxh3_64(entry.request.call_id.as_bytes()),
        caller_number_hash: xxh3_64(entry.caller_number.as_bytes()),
    });
}

/// Reads the next complete line and advances `offset` past it.
fn read_entry(reader: &mut impl BufRead, offset: &mut u64) -> io::Result<Option<LedgerEntry>> {
    let mut line = Vec::new();
    reader.read_until(b'\n', &mut line)?;
    if !line.ends_with(b"\n") {
        return Ok(None);
    }
    let entry = serde_json::from_slice(&line).map_err(|error| {
        let message = format!(
            "{FILE_NAME} has no valid entry at byte offset {offset} ({:?} error)",
            error.classify()
        );
        io::Error::new(io::ErrorKind::InvalidData, message)
    })?;
    *offset += line.len() as u64;
    Ok(Some(entry))
}

#[cfg(test)]
mod tests {
    #[test]
    fn parent_of_each_created_directory_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("data/claims");
        let expected = [
            directory.clone(),
            root.path().join("data"),
            root.path().into(),
        ];
        assert_eq!(super::create_directories(&directory).unwrap(), expected);
        assert_eq!(
            super::create_directories(&directory).unwrap(),
            expected[..1]
        );
    }
}
