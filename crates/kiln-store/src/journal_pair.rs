//! The two journals of a replica. Data with a long lifetime has its own, so that it does not keep
//! the segments of short-lived data in use.

use crate::aligned_buffer::PAGE_BYTES;
use crate::{Journal, Location, OpenError, Settings, Usage};

/// The checkpoint journal gets few bytes, so its segments are this many times smaller.
pub(crate) const CHECKPOINT_SEGMENT_DIVISOR: u32 = 8;

/// One journal of a [`JournalPair`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JournalKind {
    /// [`JournalPair::entries`].
    Entries,
    /// [`JournalPair::checkpoints`].
    Checkpoints,
}

/// Two journals with one quota. They sync independently.
pub struct JournalPair {
    /// Everything that needs a prompt sync, kept for seconds.
    pub entries: Journal,
    /// What must outlive the segments of `entries`.
    pub checkpoints: Journal,
}

impl JournalPair {
    /// Opens or creates both journals, as [`Journal::open`] does. `visit` gets the checkpoints first.
    pub fn open(
        settings: &Settings,
        wake: impl Fn() + Clone + Send + Sync + 'static,
        visit: impl FnMut(JournalKind, Location, &[u8]),
    ) -> Result<Self, OpenError> {
        let checkpoint_settings = Settings {
            directory: settings.directory.join("checkpoints"),
            segment_bytes: (settings.segment_bytes / CHECKPOINT_SEGMENT_DIVISOR)
                .next_multiple_of(PAGE_BYTES as u32),
            ..settings.clone()
        };
        Self::open_with(visit, |kind, visit| {
            let settings = [settings, &checkpoint_settings][kind as usize];
            let (journal, report) = Journal::open(settings, wake.clone(), visit)?;
            if !report.corrupt_ranges.is_empty() {
                tracing::warn!(?kind, ranges = ?report.corrupt_ranges, "the journal is corrupt; recovery copies the lost data from the peers");
            }
            Ok(journal)
        })
    }

    pub(crate) fn open_with(
        mut visit: impl FnMut(JournalKind, Location, &[u8]),
        open: impl Fn(JournalKind, &mut dyn FnMut(Location, &[u8])) -> Result<Journal, OpenError>,
    ) -> Result<Self, OpenError> {
        let mut open_journal = |kind| open(kind, &mut |location, blob| visit(kind, location, blob));
        Ok(Self {
            checkpoints: open_journal(JournalKind::Checkpoints)?,
            entries: open_journal(JournalKind::Entries)?,
        })
    }

    /// The disk and memory use of both journals.
    pub fn usage(&self) -> Usage {
        let (entries, checkpoints) = (self.entries.usage(), self.checkpoints.usage());
        Usage {
            used_bytes: entries.used_bytes + checkpoints.used_bytes,
            backlog_bytes: entries.backlog_bytes.max(checkpoints.backlog_bytes),
            is_disk_full: entries.is_disk_full || checkpoints.is_disk_full,
            ..entries
        }
    }
}
