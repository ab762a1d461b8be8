//! The durable ledger: a JSON Lines file with group commit.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tokio::sync::{Notify, watch};

use crate::api::{LedgerEntry, LedgerPage};

const FILE_NAME: &str = "ledger.jsonl";
const MAX_PAGE_BYTES: u64 = 4 << 20;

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
    has_appended: Notify,
    durable_length: watch::Sender<u64>,
}

impl Ledger {
    /// Opens or creates the ledger in `directory` and passes each stored entry to `apply_entry`.
    pub(super) fn open(
        directory: &Path,
        mut apply_entry: impl FnMut(&LedgerEntry),
    ) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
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
        let mut length = 0;
        while let Some(entry) = read_entry(&mut reader, &mut length)? {
            apply_entry(&entry);
        }
        // An unterminated last line is a torn write, for which no response was sent.
        file.set_len(length)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(Self {
            path,
            file: Arc::new(file),
            buffer: Mutex::new(AppendBuffer {
                bytes: Vec::new(),
                end_offset: length,
            }),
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
