//! Converts scripts to audio, and recordings of scripted audio back to text.

use std::f32::consts::TAU;
use std::time::Duration;

use kiln_audio::g711::encode_frame;
use kiln_audio::{FRAME_BYTES, Frame, SAMPLE_RATE_HZ};
use kiln_models::script::{ScriptEncoder, ScriptFrame, StreamDecoder, WordText};

use super::Script;
use crate::caller::{Speaker, SpeakerFrame};
use crate::speech::{Boundary, count_frames};

const TONE_AMPLITUDE: f32 = 6000.0;
/// Silence at the end of a rendered script, in which the last reply plays.
const TRAILING_SILENCE: Duration = Duration::from_secs(8);
/// A longer silence starts a new line of a transcript.
const MAX_PAUSE_IN_LINE: Duration = Duration::from_secs(3);
/// A shorter silence between a caller's words is not shown as a pause.
const MIN_SHOWN_PAUSE: Duration = Duration::from_millis(100);

impl Script {
    /// Renders the caller's side of the call as μ-law samples, with fixed silences between turns.
    pub fn render_audio(&self) -> Vec<u8> {
        let create_silence =
            |duration| (0..count_frames(duration)).map(|_| SpeakerFrame::Pause(Boundary::TurnEnd));
        let frames = self.turns.iter().flat_map(|turn| {
            create_silence(turn.wav_silence).chain(Speaker::new(turn.utterance.words.clone()))
        });
        let mut encoder = ScriptEncoder::new(0);
        frames
            .chain(create_silence(TRAILING_SILENCE))
            .flat_map(|frame| match frame {
                SpeakerFrame::Word(word) => encoder.encode_frame(&ScriptFrame::Caller(word)),
                SpeakerFrame::Key { key, position } => render_tone(key, position),
                SpeakerFrame::Pause(_) => encoder.encode_frame(&ScriptFrame::Silence),
            })
            .collect()
    }
}

/// Returns the frame at `position` in the DTMF tone of `key`.
fn render_tone(key: u8, position: u32) -> Frame {
    let index = b"123456789*0#".iter().position(|other| *other == key);
    let index = index.expect("the parser accepts only these keys");
    let frequencies_hz = [
        [697.0, 770.0, 852.0, 941.0][index / 3],
        [1209.0, 1336.0, 1477.0][index % 3],
    ];
    encode_frame(&std::array::from_fn(|offset| {
        let time_s = (position as usize * FRAME_BYTES + offset) as f32 / SAMPLE_RATE_HZ as f32;
        let [low, high] = frequencies_hz.map(|frequency_hz| (TAU * frequency_hz * time_s).sin());
        ((low + high) * TONE_AMPLITUDE) as i16
    }))
}

/// Consecutive words of one speaker in a recording.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TranscriptLine {
    /// Offset of the first word in the recording.
    pub start: Duration,
    /// Whether the agent spoke, and not the caller.
    pub is_agent: bool,
    /// The words, with the caller's pauses in script notation.
    pub text: String,
}

struct DecodedWord {
    start: Duration,
    end: Duration,
    is_agent: bool,
    text: WordText,
    last_position: u8,
}

/// Decodes the scripted speech in the μ-law `channels` of a recording.
pub fn transcribe_recording(channels: &[Vec<u8>]) -> Vec<TranscriptLine> {
    let mut words: Vec<_> = channels
        .iter()
        .flat_map(|samples| decode_words(samples))
        .collect();
    words.sort_by_key(|word| word.start);
    // A mono signal that was saved as stereo has every word twice.
    words.dedup_by_key(|word| (word.start, word.is_agent));

    let is_same_line = |left: &DecodedWord, right: &DecodedWord| {
        left.is_agent == right.is_agent && right.start <= left.end + MAX_PAUSE_IN_LINE
    };
    let lines = words.chunk_by(is_same_line).map(|words| {
        let mut text = words[0].text.to_string();
        for pair in words.windows(2) {
            let pause = pair[1].start.saturating_sub(pair[0].end);
            if pause >= MIN_SHOWN_PAUSE && !pair[1].is_agent {
                text += &format!(" [pause {}ms]", pause.as_millis());
            }
            text += &format!(" {}", pair[1].text);
        }
        TranscriptLine {
            start: words[0].start,
            is_agent: words[0].is_agent,
            text,
        }
    });
    lines.collect()
}

fn decode_words(samples: &[u8]) -> Vec<DecodedWord> {
    let convert_offset = |sample_offset: u64| Duration::from_secs(sample_offset) / SAMPLE_RATE_HZ;
    let mut words: Vec<DecodedWord> = Vec::new();
    StreamDecoder::new().push_samples(samples, |offset, frame| {
        let (is_agent, text, position) = match frame {
            ScriptFrame::Caller(word) => (false, word.text, word.position),
            ScriptFrame::Agent(word) => (true, word.text, word.position),
            ScriptFrame::Silence | ScriptFrame::Noise => return,
        };
        let end = convert_offset(offset + FRAME_BYTES as u64);
        match words.last_mut() {
            Some(word) if word.text == text && position > word.last_position => {
                (word.end, word.last_position) = (end, position)
            }
            _ => words.push(DecodedWord {
                start: convert_offset(offset),
                end,
                is_agent,
                text,
                last_position: position,
            }),
        }
    });
    words
}

#[cfg(test)]
mod tests {
    use kiln_audio::wav::{decode_wav, encode_wav};

    use super::*;

    #[test]
    fn script_survives_a_misaligned_wav_file() {
        let script = Script::parse(
            "test",
            "[[turn]]\nsay = 'It is 77 [pause 600ms] 5.'\n[[turn]]\nsay = 'Yes'",
        )
        .unwrap();
        let channels = decode_wav(&encode_wav(&[&script.render_audio()[37..]]).unwrap()).unwrap();
        let lines: Vec<_> = transcribe_recording(&channels)
            .into_iter()
            .map(|line| line.text)
            .collect();
        assert_eq!(lines, ["it is seven seven [pause 600ms] five", "yes"]);
    }
}
