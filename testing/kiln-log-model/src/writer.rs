//! A writer's state for the call, after `kiln-log`'s `writer` module.

use crate::replica::{Entries, StoredLog};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Vote {
    /// The replica granted the term while it had this log.
    Granted(StoredLog),
    /// The replica has the start of the term and this many entries.
    Synced(u8),
}

/// A vote and its sender. It may be from an incarnation that has since died.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Reply {
    pub(crate) slot: usize,
    pub(crate) incarnation: u8,
    pub(crate) incarnation_set: u8,
    pub(crate) vote: Vote,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Writer {
    /// 0 until the writer begins a takeover.
    pub(crate) term: u8,
    /// The version of the adopted log; absent while the writer is fencing.
    pub(crate) base_version: Option<(u8, u8)>,
    pub(crate) entries: Entries,
    /// Absent until a quorum has the start of the term.
    pub(crate) committed_count: Option<u8>,
    /// The earlier vote of the next quorum. A third vote would add states but no behaviour.
    pub(crate) first_reply: Option<Reply>,
}

impl Writer {
    /// Applies the start of the term and the first `entry_count` entries to `log`.
    pub(crate) fn append_to(&self, log: &mut StoredLog, entry_count: u8) -> Option<()> {
        let base_version = self
            .base_version
            .filter(|_| self.term >= log.promised_term)?;
        if self.term > log.last_term {
            log.start_term(self.term, base_version)?;
        }
        for index in log.entries.count..entry_count {
            log.entries
                .push(self.entries.as_slice()[usize::from(index)]);
        }
        Some(())
    }
}
