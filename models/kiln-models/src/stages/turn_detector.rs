//! The simulated `turn_detector` stage.

use kiln_audio::vad::measure_level;
use kiln_protocol::worker::{NoScore, Request, response};

use super::latency::InputKey;
use super::{JobContext, Step, count_frames};
use crate::script::{ScriptFrame, StreamDecoder};

/// Scripted words and noise bursts are this loud. Anything quieter is the line's background.
const MIN_SOUND_LEVEL: u8 = 64;

pub(super) fn start_job(context: &mut JobContext, request: &Request, audio: &[u8]) {
    let profile = &context.profile.turn_detector;
    let key = InputKey::new(request.call_id, request.turn, audio);
    let due_at = context.now
        + context
            .latency
            .draw_latency(context.now, profile.inference_ms, key);
    let response = match read_score(audio, count_frames(profile.context_ms)) {
        Some(score) => response::Kind::Score(score),
        None => response::Kind::NoScore(NoScore {}),
    };
    context.schedule_last_step(due_at, Step::Respond(response));
}

/// Returns the last word's score, if `audio` ends with `context_frame_count` frames of silence.
fn read_score(audio: &[u8], context_frame_count: u32) -> Option<f32> {
    let silent_frame_count = audio
        .as_rchunks()
        .1
        .iter()
        .rev()
        .take_while(|frame| measure_level(frame) < MIN_SOUND_LEVEL)
        .count();
    if silent_frame_count < context_frame_count as usize {
        return None;
    }
    let (mut decoder, mut score) = (StreamDecoder::new(), None);
    for frame in audio.chunks(kiln_audio::FRAME_BYTES) {
        decoder.push_samples(frame, |_, content| {
            if let ScriptFrame::Caller(word) = content {
                score = Some(word.score);
            }
        });
    }
    score
}
