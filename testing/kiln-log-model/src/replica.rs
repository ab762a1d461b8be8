//! A replica's state for the call, after `kiln-log`'s `stored_log` and `replica` modules.

const MAX_ENTRIES: usize = 3;
/// An entry is the term that wrote it, with this bit set if it closes the call.
pub(crate) const CLOSE: u8 = 0x80;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Entries {
    values: [u8; MAX_ENTRIES],
    pub(crate) count: u8,
}

impl Entries {
    pub(crate) fn as_slice(&self) -> &[u8] {
        &self.values[..self.count.into()]
    }

    pub(crate) fn push(&mut self, value: u8) {
        self.values[usize::from(self.count)] = value;
        self.count += 1;
    }

    pub(crate) fn take_prefix(mut self, count: u8) -> Self {
        self.values[count.into()..].fill(0);
        Self { count, ..self }
    }

    pub(crate) fn is_prefix_of(&self, other: &Self) -> bool {
        other.as_slice().starts_with(self.as_slice())
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.as_slice().last() >= Some(&CLOSE)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct StoredLog {
    pub(crate) promised_term: u8,
    pub(crate) last_term: u8,
    pub(crate) committed_count: u8,
    pub(crate) entries: Entries,
}

impl StoredLog {
    pub(crate) fn version(&self) -> (u8, u8) {
        (self.last_term, self.entries.count)
    }

    pub(crate) fn is_close_committed(&self) -> bool {
        self.entries.is_closed() && self.committed_count == self.entries.count
    }

    pub(crate) fn raise_committed_count(&mut self, count: u8) {
        self.committed_count = self.committed_count.max(count.min(self.entries.count));
    }

    /// Truncates to the log with `base_version`, if that is known to be a prefix of this one.
    pub(crate) fn start_term(&mut self, term: u8, (base_term, base_count): (u8, u8)) -> Option<()> {
        let is_prefix = base_count == self.committed_count
            || (base_count > self.committed_count && base_term == self.last_term);
        (is_prefix && base_count <= self.entries.count).then(|| {
            *self = Self {
                promised_term: term,
                last_term: term,
                entries: self.entries.take_prefix(base_count),
                ..*self
            };
        })
    }

    pub(crate) fn undo_last_write(self) -> Option<Self> {
        if self.promised_term > self.last_term {
            return Some(Self {
                promised_term: self.last_term,
                ..self
            });
        }
        // An adopted entry was written together with the start of the term.
        let count = self
            .entries
            .as_slice()
            .contains(&self.last_term)
            .then(|| self.entries.count - 1)?;
        Some(Self {
            entries: self.entries.take_prefix(count),
            committed_count: self.committed_count.min(count),
            ..self
        })
    }

    pub(crate) fn merge_state(&mut self, other: &Self) {
        if other.version() > self.version() {
            (self.entries, self.last_term) = (other.entries, other.last_term);
            self.committed_count = self.committed_count.min(self.entries.count);
        }
        self.raise_committed_count(other.committed_count);
        self.promised_term = self
            .promised_term
            .max(other.promised_term)
            .max(self.last_term);
    }
}

/// A replica's state when it stopped cleanly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct CleanStop {
    pub(crate) log: StoredLog,
    pub(crate) incarnation_set: u8,
}

/// The progress of an untrusted replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Recovery {
    /// A bit for the slot of each peer that has replied.
    pub(crate) replied_slots: u8,
    pub(crate) needs_tombstone_check: bool,
    pub(crate) staged_log: Option<StoredLog>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Replica {
    /// 0 for the incarnation that the call's origin names.
    pub(crate) incarnation: u8,
    /// A bit for each later incarnation that this one knows of.
    pub(crate) incarnation_set: u8,
    pub(crate) log: Option<StoredLog>,
    /// The replica dropped the call and still remembers that it is archived.
    pub(crate) is_archived: bool,
    /// Present while the replica may not vote.
    pub(crate) recovery: Option<Recovery>,
    /// A bit for each incarnation of this slot. A real incarnation id names its slot.
    pub(crate) slot_incarnations: u8,
    /// The slot's clean stop. It outlives the disk, because the disk may have been copied.
    pub(crate) clean_stop: Option<CleanStop>,
    /// A peer's clean stop names this incarnation.
    pub(crate) is_witness: bool,
}

impl Replica {
    /// Returns the log if the replica may vote. An initial incarnation that has none creates it.
    pub(crate) fn get_trusted_log(&mut self) -> Option<&mut StoredLog> {
        (self.recovery.is_none() && !self.is_archived).then(|| self.log.get_or_insert_default())
    }

    pub(crate) fn drop_archived_call(&mut self) {
        (self.log, self.recovery, self.is_archived) = (None, None, true);
    }
}
