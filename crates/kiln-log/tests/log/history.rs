//! The expected log of one call, checked against everything that the writers are told.

use std::collections::BTreeMap;

use bytes::Bytes;
use kiln_log::{LogLength, LoggedRecord};
use kiln_protocol::frame::CallerFrame;
use zerocopy::{FromZeros, IntoBytes};

/// An entry's content is derived from the term that appended it and from its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    term: u32,
    index: u32,
    is_record: bool,
}

impl Entry {
    pub fn to_frame(self) -> CallerFrame {
        let mut frame = CallerFrame::new_zeroed();
        frame.sequence = self.index;
        frame.client_clock_us = self.term.into();
        frame.audio.fill(self.index as u8);
        frame
    }

    pub fn to_record(self) -> Bytes {
        format!("term {} index {}", self.term, self.index).into()
    }
}

pub fn list_records(entries: &[Entry]) -> Vec<LoggedRecord> {
    let records = entries.iter().filter(|entry| entry.is_record).zip(0..);
    records
        .map(|(entry, index)| LoggedRecord {
            frame_count: entry.index - index,
            body: entry.to_record(),
        })
        .collect()
}

pub fn pack_frames(entries: &[Entry], first_frame: u32) -> Bytes {
    let frames = entries
        .iter()
        .filter(|entry| !entry.is_record)
        .skip(first_frame as usize);
    Bytes::copy_from_slice(
        frames
            .map(|entry| entry.to_frame())
            .collect::<Vec<_>>()
            .as_bytes(),
    )
}

#[derive(Default)]
struct TermLog {
    entries: Vec<Entry>,
    adopted_count: usize,
    durable_count: usize,
    /// The (leg, resume counter) that the term was granted for.
    claim: Option<(u32, u32)>,
}

pub struct History {
    pub resume_token: Bytes,
    terms: BTreeMap<u32, TermLog>,
    /// The longest prefix that any writer was told is durable.
    pub durable_entries: Vec<Entry>,
}

impl History {
    pub fn new(resume_token: Bytes) -> Self {
        Self {
            resume_token,
            terms: [(1, TermLog::default())].into(),
            durable_entries: Vec::new(),
        }
    }

    pub fn build_next_entry(&self, term: u32, is_record: bool) -> Entry {
        Entry {
            term,
            index: self.terms[&term].entries.len() as u32,
            is_record,
        }
    }

    pub fn push_entry(&mut self, entry: Entry, length: LogLength) {
        assert_eq!(length.entry_count(), entry.index + 1);
        self.terms.get_mut(&entry.term).unwrap().entries.push(entry);
    }

    pub fn get_adopted_entries(&self, term: u32) -> &[Entry] {
        &self.terms[&term].entries[..self.terms[&term].adopted_count]
    }

    pub fn check_durable(&mut self, term: u32, length: LogLength) {
        let count = length.entry_count() as usize;
        for (later_term, log) in self.terms.range(term + 1..) {
            assert!(
                log.adopted_count >= count,
                "term {later_term} lacks entries that are durable in term {term}"
            );
        }
        let log = self.terms.get_mut(&term).unwrap();
        assert!(count >= log.durable_count, "the durable length decreased");
        let entries = &log.entries[..count];
        assert_eq!(
            entries.iter().filter(|entry| entry.is_record).count(),
            length.record_count as usize
        );
        let shared_count = count.min(self.durable_entries.len());
        assert!(
            entries[..shared_count] == self.durable_entries[..shared_count],
            "durable entries changed"
        );
        self.durable_entries.extend(&entries[shared_count..]);
        log.durable_count = count;
    }

    pub fn check_takeover(
        &mut self,
        term: u32,
        claim: Option<(u32, u32)>,
        length: LogLength,
        records: &[LoggedRecord],
        last_frame: Option<CallerFrame>,
    ) {
        let adopted_count = length.entry_count() as usize;
        for (&other_term, log) in &self.terms {
            assert_ne!(other_term, term, "a term was granted twice");
            assert!(
                other_term > term || log.durable_count <= adopted_count,
                "term {term} lacks durable entries"
            );
            if let (Some(claim), Some(other_claim)) = (claim, log.claim) {
                assert!(
                    claim == other_claim || (other_claim < claim) == (other_term < term),
                    "a stale claim won"
                );
            }
        }
        let entries = self
            .terms
            .range(..term)
            .filter_map(|(_, log)| log.entries.get(..adopted_count))
            .find(|entries| {
                list_records(entries) == records
                    && entries
                        .iter()
                        .rfind(|entry| !entry.is_record)
                        .map(|entry| entry.to_frame())
                        == last_frame
            })
            .expect("the adopted log is not a prefix of an earlier term's log")
            .to_vec();
        self.terms.insert(
            term,
            TermLog {
                entries,
                adopted_count,
                durable_count: 0,
                claim,
            },
        );
        self.check_durable(term, length);
    }

    /// Checks a log that was read back: one writer appended it, and it has every durable entry.
    pub fn check_content(&self, records: &[LoggedRecord], frames: &[u8]) {
        let count = records.len() + frames.len() / size_of::<CallerFrame>();
        let mut candidates = self
            .terms
            .values()
            .filter_map(|log| log.entries.get(..count));
        let entries = candidates
            .find(|entries| list_records(entries) == records && pack_frames(entries, 0) == frames)
            .expect("no writer appended this log");
        assert!(
            entries.starts_with(&self.durable_entries),
            "durable entries were lost"
        );
    }
}
