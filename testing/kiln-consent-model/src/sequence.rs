//! A business key's sequence in a compact form, with the production rules.

use kiln_consent::sequence::{self, Admission, Obstacle, RefusalOutcome};
use kiln_protocol::CallId;
use kiln_protocol::sequence::{Append, Entry, EntryKind, Operator};

/// The redial writes about its own action, and everyone else about that of the first call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Writer {
    FirstCall,
    Redial,
    Operator,
    Executor(usize),
}

fn build_entry(kind: EntryKind, writer: Writer) -> Entry {
    let call_id = CallId::new(1 + u64::from(writer == Writer::Redial), 0, 0);
    Entry {
        kind: kind.into(),
        call_id,
        operator: matches!(writer, Writer::Operator | Writer::Executor(_)).then(Operator::default),
        result: (kind == EntryKind::Success).then(String::new),
        execution_id: match writer {
            Writer::Executor(id) => Some(id as u64),
            _ => None,
        },
        ..Default::default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sequence(pub Vec<(EntryKind, Writer)>);

impl Sequence {
    fn list_entries(&self) -> Vec<Entry> {
        Vec::from_iter((self.0.iter()).map(|&(kind, writer)| build_entry(kind, writer)))
    }

    /// Appends as the archive does, and returns the index of the entry, or of an equivalent one.
    pub fn append_entry(&mut self, kind: EntryKind, writer: Writer) -> Result<usize, Obstacle> {
        let call = if writer == Writer::Redial {
            writer
        } else {
            Writer::FirstCall
        };
        let request_index = self.find_entry(EntryKind::Request, call);
        let append = Append {
            entry: build_entry(kind, writer),
            known_length: request_index.map_or(0, |index| index as u32 + 1),
            ..Default::default()
        };
        Ok(
            match sequence::check_append(&self.list_entries(), &append)? {
                Admission::Stored(index) => index,
                Admission::Store => {
                    self.0.push((kind, writer));
                    self.0.len() - 1
                }
            },
        )
    }

    pub fn find_entry(&self, kind: EntryKind, writer: Writer) -> Option<usize> {
        self.0.iter().position(|entry| *entry == (kind, writer))
    }

    pub fn has_kind_from(&self, first_index: usize, kind: EntryKind) -> bool {
        self.0[first_index..].iter().any(|entry| entry.0 == kind)
    }

    pub fn judge_refusal(&self, index: usize) -> RefusalOutcome {
        sequence::judge_refusal(&self.list_entries(), index)
    }

    pub fn has_effective_release(&self) -> bool {
        sequence::find_effective_release(&self.list_entries()).is_some()
    }
}
