//! What happened on one call, derived from its log. Times are milliseconds of logged audio.

mod actions;
mod evidence;
mod late_packets;
mod playback;
mod replies;
mod timeline;
mod transcript;

use kiln_archive::{CallSummary, LoggedRecord, Recording};
use kiln_log::CallLog;
use kiln_protocol::frame::{CallerFrame, list_late_frames};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, Word};
use kiln_protocol::{CallId, Message};
use serde::Serialize;

pub(crate) use actions::list_actions;
pub use actions::{ActionDetail, ActionState, ParkReason};
pub use evidence::{Evidence, EvidenceLine, EvidenceVerdict, Offer};
pub(crate) use playback::Playback;
pub use replies::Reply;
pub(crate) use timeline::list_attempts;
pub use timeline::{Attempt, CallEvent, StageSpan};
pub use transcript::{Speaker, Utterance};

use crate::{Admin, CallListing, CallState, Error};

/// Everything that is shown or exported of a call, except its audio.
#[derive(Clone, Debug, Serialize)]
pub struct CallDetail {
    /// The call's identity and search keys.
    #[serde(flatten)]
    pub listing: CallListing,
    /// Whether the audio is stored. Without it, what was played is estimated from the records.
    pub has_recording: bool,
    /// A description of each damaged object of the call. The rest of the call is intact.
    pub damaged_objects: Vec<String>,
    /// Both sides' speech as the caller heard it, by start time.
    pub transcript: Vec<Utterance>,
    /// Every committed or cancelled attempt at a reply.
    pub attempts: Vec<Attempt>,
    /// The latency of each reply.
    pub replies: Vec<Reply>,
    /// Takeovers, gaps and the end of the call.
    pub events: Vec<CallEvent>,
    /// Every action that a plan requested.
    pub actions: Vec<ActionDetail>,
    /// The log's control records, without late audio or the carrier state, which holds the resume token.
    pub records: Vec<Record>,
}

impl CallDetail {
    /// `records` are the decoded records of `log`.
    pub(crate) fn new(
        log: &CallLog,
        records: Vec<Record>,
        actions: Vec<ActionDetail>,
        frames: Option<&[CallerFrame]>,
        damaged_objects: Vec<String>,
    ) -> Self {
        let playback =
            frames.map_or_else(|| Playback::estimate_from_records(&records), Playback::new);
        let state = match log.erased_unix_ms {
            Some(_) => CallState::Erased,
            None if log.is_archived => CallState::Archived,
            None => CallState::Live,
        };
        Self {
            listing: CallListing::new(
                log.call_id,
                state,
                log.length.frame_count,
                CallSummary {
                    has_parked_action: actions
                        .iter()
                        .any(|action| action.state == ActionState::Parked),
                    ..CallSummary::from_records(&log.records)
                },
            ),
            has_recording: frames.is_some(),
            transcript: transcript::build_transcript(&records, &playback),
            replies: replies::list_replies(&records, &playback),
            attempts: list_attempts(&records),
            events: timeline::list_events(&records),
            actions,
            damaged_objects,
            records: (records.into_iter())
                .filter(|record| {
                    !matches!(record.kind, Some(Kind::LateFrames(_) | Kind::LatePacket(_)))
                })
                .collect(),
        }
    }
}

impl Admin {
    /// Reads one call, live or archived.
    pub fn read_call(&self, call_id: CallId) -> Result<CallDetail, Error> {
        let log = self.read_log(call_id)?;
        let recording = self.read_recording(&log)?;
        let damaged_objects = describe_damage(&log, &recording);
        self.build_call_detail(
            &log,
            take_frames(&log, recording).as_deref(),
            damaged_objects,
        )
    }

    pub(crate) fn build_call_detail(
        &self,
        log: &CallLog,
        frames: Option<&[CallerFrame]>,
        mut damaged_objects: Vec<String>,
    ) -> Result<CallDetail, Error> {
        let call_id = log.call_id;
        let records = decode_records(&log.records)?;
        let actions =
            Error::collect_damage(self.read_actions(call_id, &records), &mut damaged_objects)?;
        let actions = actions.unwrap_or_else(|| list_actions(call_id, &records));
        Ok(CallDetail::new(
            log,
            records,
            actions,
            frames,
            damaged_objects,
        ))
    }

    /// Returns every logged frame of a call. Those of a damaged pack are flagged as lost.
    pub fn read_frames(&self, call_id: CallId) -> Result<Vec<CallerFrame>, Error> {
        self.require_frames(&self.read_log(call_id)?)
    }

    /// Returns the frames that arrived late, each with the index of the logged frame that it precedes.
    pub fn read_late_frames(&self, call_id: CallId) -> Result<Vec<(u32, CallerFrame)>, Error> {
        let log = self.read_log(call_id)?;
        let records = decode_records(&log.records)?;
        let mut late_frames = list_late_frames(&records);
        if records
            .iter()
            .any(|record| matches!(record.kind, Some(Kind::LatePacket(_))))
        {
            late_frames.extend(late_packets::list_frames(
                &records,
                &self.require_frames(&log)?,
            ));
            late_frames.sort_by_key(|(position, _)| *position);
        }
        Ok(late_frames)
    }

    pub(crate) fn require_frames(&self, log: &CallLog) -> Result<Vec<CallerFrame>, Error> {
        take_frames(log, self.read_recording(log)?)
            .ok_or_else(|| Error::NotFound(format!("the recording of call {}", log.call_id)))
    }

    fn read_recording(&self, log: &CallLog) -> Result<Recording, Error> {
        match log.erased_unix_ms {
            Some(_) => Ok(Recording::default()),
            None => Ok(log.read_recording(self.reader.archive())?),
        }
    }
}

/// Returns `None` if the recording was erased or all of it is damaged.
fn take_frames(log: &CallLog, recording: Recording) -> Option<Vec<CallerFrame>> {
    let lost_count: usize = recording.gaps.iter().map(|(frames, _)| frames.len()).sum();
    let has_audio = lost_count == 0 || lost_count < recording.frames.len();
    (log.erased_unix_ms.is_none() && has_audio).then_some(recording.frames)
}

fn describe_damage(log: &CallLog, recording: &Recording) -> Vec<String> {
    let gaps = recording.gaps.iter().map(|(frames, error)| {
        let [start_ms, end_ms] = [frames.start, frames.end].map(to_milliseconds);
        format!("no audio from {start_ms} to {end_ms} ms: {error}")
    });
    let lost_entries = (log.lost_entry_count > 0).then(|| {
        format!(
            "damaged journals lost at least {} acknowledged entries",
            log.lost_entry_count
        )
    });
    gaps.chain(lost_entries).collect()
}

/// Decodes `records`, omitting the carrier state. Each segment gets the word times that were logged
/// later, and each utterance its revised words.
pub(crate) fn decode_records(records: &[LoggedRecord]) -> Result<Vec<Record>, Error> {
    let mut records: Vec<Record> = records
        .iter()
        .map(|record| {
            Record::decode(record.body.clone()).map_err(|error| Error::Decode(error.to_string()))
        })
        .filter(|record| {
            !matches!(
                record,
                Ok(Record {
                    kind: Some(Kind::CarrierState(_) | Kind::Snapshot(_)),
                    ..
                })
            )
        })
        .collect::<Result<_, _>>()?;
    let mut last_segment = None;
    for record in &mut records {
        match (&mut record.kind, &mut last_segment) {
            (Some(Kind::SegmentStarted(segment)), _) => last_segment = Some(segment),
            (Some(Kind::SegmentTimed(timed)), Some(segment)) => segment.apply_times(timed),
            _ => {}
        }
    }
    let mut utterances = Vec::new();
    for record in &mut records {
        if let Some(Kind::UtteranceFinalized(utterance)) = &mut record.kind {
            if let Some(revision) = utterance.revision.take() {
                revision.apply_to(utterances.iter_mut().map(std::ops::DerefMut::deref_mut));
            }
            utterances.push(utterance);
        }
    }
    Ok(records)
}

pub(crate) fn to_milliseconds(frame_count: u32) -> u64 {
    u64::from(frame_count) * u64::from(kiln_audio::FRAME_MS)
}

/// Converts a protobuf name with a two-word prefix, such as `EPOCH_CAUSE_BARGE_IN`, to `barge_in`.
pub(crate) fn format_enum_name(name: &str) -> String {
    name.splitn(3, '_')
        .last()
        .unwrap_or(name)
        .to_ascii_lowercase()
}

pub(crate) fn join_words(words: &[Word]) -> String {
    words
        .iter()
        .map(|word| word.text.as_str())
        .collect::<Vec<_>>()
        .join(" ")
}

/// Splits `text` after `word_count` words.
fn split_words(text: &str, word_count: usize) -> (String, String) {
    let words: Vec<_> = text.split_whitespace().collect();
    let (head, tail) = words.split_at(word_count.min(words.len()));
    (head.join(" "), tail.join(" "))
}
