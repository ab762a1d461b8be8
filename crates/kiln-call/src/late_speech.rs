//! Transcribes the frames that arrived after the log had passed them. Their words enter no turn.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::frame::{CallerFrame, SILENCE, parse_packed};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{LateTranscript, Record, Word};
use kiln_protocol::worker::Transcript;

use crate::request::Requester;
use crate::timing::{Wakeup, to_frame_count};
use crate::{Context, Output, RequestBody, RequestId};

/// A backlog arrives in several records, and a word must not be split between two requests.
const BATCH_DELAY: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// After this many requests in one term, the audio stays in the log without a transcript.
const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_REQUEST_FRAME_COUNT: u32 = to_frame_count(20_000);

#[derive(Debug, Default)]
pub(crate) struct LateSpeech {
    /// The frames without a transcript and their positions, by source and sequence number.
    frames: BTreeMap<(u32, u32), (u32, CallerFrame)>,
    request: Option<RequestId>,
    /// When the next request starts.
    due_at: Option<Timestamp>,
    attempt_count: u32,
    /// The frame count when the agent last asked the caller to repeat something.
    pub repeat_frame: u32,
}

impl LateSpeech {
    pub fn is_idle(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn apply_record(&mut self, record: &Record) {
        match &record.kind {
            Some(Kind::LateFrames(late)) => {
                let frames = parse_packed::<CallerFrame>(&late.frames).unwrap_or_default();
                (self.frames).extend(
                    frames
                        .iter()
                        .map(|frame| ((late.source, frame.sequence), (late.position, *frame))),
                );
            }
            Some(Kind::LateTranscript(late)) => (self.frames).retain(|key, _| {
                !((late.source, 0)..(late.source, late.end_sequence)).contains(key)
            }),
            Some(Kind::StepCommitted(step)) if step.input.has_gap => {
                self.repeat_frame = record.frame_count
            }
            _ => {}
        }
    }

    /// Starts or repeats the request that is due.
    pub fn advance_request(
        &mut self,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        let Some((&(source, first_frame), _)) = self.frames.first_key_value() else {
            return;
        };
        if !wakeup.has_passed(
            *self.due_at.get_or_insert(context.now + BATCH_DELAY),
            context.now,
        ) {
            return;
        }
        context
            .outputs
            .extend(self.request.take().map(Output::Abort));
        if self.attempt_count == MAX_ATTEMPT_COUNT {
            return self.frames.clear();
        }
        let mut audio = Vec::new();
        for (&(_, sequence), (_, frame)) in self
            .frames
            .range(..(source, first_frame + MAX_REQUEST_FRAME_COUNT))
        {
            audio.resize((sequence - first_frame) as usize, SILENCE);
            audio.push(frame.audio);
        }
        let id = requester.start_request(RequestBody::Asr, context);
        context.outputs.push(Output::AsrAudio {
            is_mid_speech: false,
            id,
            first_frame,
            audio: audio.into_flattened().into(),
            lost_frames: Vec::new(),
            finalize: true,
        });
        self.request = Some(id);
        self.attempt_count += 1;
        wakeup.wake_at(*self.due_at.insert(context.now + REQUEST_TIMEOUT));
    }

    /// Returns the record for `transcript`, if it is the final one of this component's request.
    pub fn handle_transcript(
        &mut self,
        id: RequestId,
        transcript: &Transcript,
    ) -> Option<LateTranscript> {
        self.request
            .take_if(|request| *request == id && transcript.is_final)?;
        (self.due_at, self.attempt_count) = (None, 0);
        let (&(source, first_frame), &(position, _)) = self.frames.first_key_value()?;
        let words = transcript.words.iter().map(|word| Word {
            text: word.text.clone(),
            first_frame: word.first_frame,
            end_frame: word.end_frame,
        });
        Some(LateTranscript {
            source,
            position,
            end_sequence: transcript.end_frame.max(first_frame + 1),
            words: words.collect(),
        })
    }
}
