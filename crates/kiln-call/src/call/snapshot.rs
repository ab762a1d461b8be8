//! Snapshots of what a call's records imply, which make a takeover independent of the call's age.
//!
//! A snapshot is taken from a second [`Call`] that gets nothing but the records, as a new owner's
//! does. So it cannot contain anything that the log lacks. `journal/takeover-snapshots.md` has the reasons.

use std::time::Duration;

use kiln_protocol::record::{Record, Snapshot, record::Kind};
use kiln_protocol::{CallId, Message};

use super::{Call, Phase};
use crate::Context;
use crate::actions::StartTime;

/// The `format` of this program's snapshots: a hash of the sources that define them.
pub const SNAPSHOT_FORMAT: u64 = match u64::from_str_radix(env!("KILN_SNAPSHOT_FORMAT"), 10) {
    Ok(format) => format,
    Err(_) => panic!("`build.rs` sets KILN_SNAPSHOT_FORMAT to a decimal number"),
};
/// The size that is assumed before a call's first snapshot.
const TYPICAL_SNAPSHOT_BYTES: usize = 3000;

/// Applies `$visit` to each field of `$call` that a record can change and a snapshot holds.
macro_rules! map_snapshot_fields {
    ($call:ident, $visit:ident) => {
        (
            $visit!($call.history),
            $visit!($call.consents),
            $visit!($call.durable_step),
            $visit!($call.repeat_requests),
            $visit!($call.due_prompt),
            $visit!($call.transfers),
            $visit!($call.playout.recent_segments),
            $visit!($call.has_stream_stopped),
        )
    };
}

/// A snapshot's `state` is not of its `format`.
#[derive(Debug, thiserror::Error)]
#[error("cannot decode a snapshot: {0}")]
pub struct SnapshotError(#[from] postcard::Error);

/// Which records of a kind a new owner reads although a snapshot follows them.
enum Retention {
    All,
    /// The last record for each of these indexes into `Snapshotter::last_indexes`.
    Last([bool; 4]),
}

/// A kind that is not listed is kept, as the media paths' records are.
fn get_retention(record: &Record) -> Retention {
    let Some(kind) = &record.kind else {
        return Retention::All;
    };
    match kind {
        Kind::CarrierState(_) | Kind::EpochRaised(_) | Kind::UtteranceFinalized(_) => {
            Retention::Last([
                matches!(kind, Kind::CarrierState(_)),
                matches!(kind, Kind::EpochRaised(raised) if raised.played.is_some()),
                matches!(kind, Kind::UtteranceFinalized(_)),
                matches!(kind, Kind::UtteranceFinalized(utterance) if !utterance.is_keypad),
            ])
        }
        Kind::Snapshot(_)
        | Kind::TermStarted(_)
        | Kind::StepStarted(_)
        | Kind::StepCommitted(_)
        | Kind::ReplyExtended(_)
        | Kind::SegmentStarted(_)
        | Kind::SegmentTimed(_)
        | Kind::GapDetected(_)
        | Kind::PlayoutInterrupted(_)
        | Kind::ActionFinished(_)
        | Kind::LeaseRenewed(_)
        | Kind::LatePacket(_) => Retention::Last([false; 4]),
        _ => Retention::All,
    }
}

/// Follows one call's records, and builds its snapshots.
#[derive(Debug)]
pub struct Snapshotter {
    call_id: CallId,
    replica: Call,
    record_count: u32,
    retained_indexes: Vec<u32>,
    last_indexes: [Option<u32>; 4],
    snapshot_bytes: usize,
    /// The size of the records since the last snapshot.
    later_bytes: usize,
}

impl Snapshotter {
    /// Starts with an empty log.
    pub fn new(call_id: CallId, context: &Context) -> Self {
        Self {
            call_id,
            replica: Call::new(call_id, 0, Duration::ZERO, context),
            record_count: 0,
            retained_indexes: Vec::new(),
            last_indexes: [None; 4],
            snapshot_bytes: TYPICAL_SNAPSHOT_BYTES,
            later_bytes: 0,
        }
    }

    /// Continues the log of a takeover. See [`crate::RestoredLog`] for `records` and `omitted_record_count`.
    pub fn restore(
        call_id: CallId,
        records: &[Record],
        omitted_record_count: u32,
        context: &mut Context,
    ) -> Result<Self, SnapshotError> {
        let mut snapshotter = Self::new(call_id, context);
        let later_records =
            (snapshotter.replica).skip_to_snapshot(records, omitted_record_count)?;
        let retained_count = records.len() - later_records.len();
        if let Some(Kind::Snapshot(snapshot)) =
            later_records.first().and_then(|first| first.kind.as_ref())
        {
            for (index, record) in snapshot
                .retained_indexes
                .iter()
                .zip(&records[..retained_count])
            {
                snapshotter.retain_record(*index, record);
            }
        }
        snapshotter.record_count = omitted_record_count + retained_count as u32;
        for record in later_records {
            snapshotter.apply_record(record, record.encoded_len(), context);
        }
        Ok(snapshotter)
    }

    /// Applies the log's next `record`, whose encoding has `byte_count` bytes.
    pub fn apply_record(&mut self, record: &Record, byte_count: usize, context: &mut Context) {
        self.retain_record(self.record_count, record);
        self.record_count += 1;
        self.later_bytes += byte_count;
        if let Some(Kind::Snapshot(_)) = record.kind {
            (self.snapshot_bytes, self.later_bytes) = (byte_count, 0);
        }
        let call = &mut self.replica;
        if !call.phase.is_line_closed() {
            call.apply_record(record, context);
        }
        // The line's close would have outputs. The time concerns only what prevents a snapshot.
        if !call.phase.is_line_closed() {
            call.restore_progress(record, StartTime::new(context.now), context);
        }
    }

    /// Returns whether the records since the last snapshot have `size_ratio` times its size, and
    /// the call waits for nothing that a snapshot lacks.
    pub fn is_snapshot_due(&self, size_ratio: f64) -> bool {
        let call = &self.replica;
        self.later_bytes as f64 >= size_ratio * self.snapshot_bytes as f64
            && call.phase == Phase::Talking
            && call.actions.is_empty()
            && call.consents.is_empty()
            && !call.silence.has_played_filler()
    }

    /// Builds the snapshot that must be the log's next record.
    pub fn build_snapshot(&self, context: &Context) -> Snapshot {
        macro_rules! borrow_field {
            ($field:expr) => {
                &$field
            };
        }
        let call = &self.replica;
        let state = postcard::to_allocvec(&map_snapshot_fields!(call, borrow_field))
            .expect("every field has a known length");
        debug_assert_eq!(
            format!("{call:#?}"),
            format!("{:#?}", self.rebuild_replica(&state, context)),
            "a record has changed a field that `map_snapshot_fields` lacks"
        );
        let mut retained_indexes = self.retained_indexes.clone();
        retained_indexes.extend(self.last_indexes.iter().flatten());
        retained_indexes.sort_unstable();
        retained_indexes.dedup();
        Snapshot {
            format: SNAPSHOT_FORMAT,
            retained_indexes,
            state: state.into(),
        }
    }

    /// Returns the call of `state`, with this replica's values for what a new owner gets otherwise.
    fn rebuild_replica(&self, state: &[u8], context: &Context) -> Call {
        let replica = &self.replica;
        let context = Context {
            now: replica.first_age.0,
            settings: context.settings.clone(),
            ..Context::default()
        };
        let mut call = Call::new(self.call_id, 0, Duration::ZERO, &context);
        call.load_state(state).expect("`state` was just encoded");
        call.late_speech = replica.late_speech.clone();
        call.wakeup = replica.wakeup;
        call
    }

    fn retain_record(&mut self, index: u32, record: &Record) {
        match get_retention(record) {
            Retention::All => self.retained_indexes.push(index),
            Retention::Last(slots) => {
                for (last_index, is_match) in self.last_indexes.iter_mut().zip(slots) {
                    *last_index = is_match.then_some(index).or(*last_index);
                }
            }
        }
    }
}

impl Call {
    /// Loads the snapshot of a log with omitted records. Returns the `records` that remain to be replayed.
    pub(super) fn skip_to_snapshot<'a>(
        &mut self,
        records: &'a [Record],
        omitted_record_count: u32,
    ) -> Result<&'a [Record], SnapshotError> {
        if omitted_record_count == 0 {
            return Ok(records);
        }
        for (index, record) in records.iter().enumerate() {
            if let Some(Kind::Snapshot(snapshot)) = &record.kind {
                self.load_state(&snapshot.state)?;
                return Ok(&records[index..]);
            }
            // Its audio is too large to repeat, and all of its records are retained.
            self.late_speech.apply_record(record);
        }
        Err(postcard::Error::DeserializeUnexpectedEnd.into())
    }

    fn load_state(&mut self, state: &[u8]) -> Result<(), SnapshotError> {
        let mut deserializer = postcard::Deserializer::from_bytes(state);
        macro_rules! load_field {
            ($field:expr) => {
                $field = serde::Deserialize::deserialize(&mut deserializer)?
            };
        }
        map_snapshot_fields!(self, load_field);
        Ok(())
    }
}
