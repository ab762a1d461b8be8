//! Keeps the open turn's last utterances for a recognizer that decodes them together.

use bytes::Bytes;
use kiln_protocol::FRAME_BYTES;
use kiln_protocol::record::{UtteranceFinalized, Word};
use kiln_protocol::worker::EarlierUtterance;

use super::Utterance;
use crate::timing::to_frame_count;

/// Bounds a call's memory and a request's size, whatever a worker declares.
const MAX_CONTEXT_MS: u32 = 20_000;

/// The open turn's ended utterances that may hold the caller's words, oldest first.
#[derive(Debug, Default)]
pub(crate) struct TurnAudio(Vec<EarlierUtterance>);

fn join_words(words: &[Word]) -> String {
    Vec::from_iter(words.iter().map(|word| &*word.text)).join(" ")
}

impl TurnAudio {
    /// Adds the ended `utterance`, and keeps the newest utterances that fit in `context_ms`.
    pub(super) fn push_utterance(&mut self, utterance: &Utterance, context_ms: u32) {
        if context_ms == 0 || !utterance.is_prominent {
            return;
        }
        let frame_count = (utterance.logged_end_frame - utterance.first_frame) as usize;
        self.0.push(EarlierUtterance {
            first_frame: utterance.first_frame,
            audio: Bytes::copy_from_slice(utterance.audio[..frame_count].as_flattened()),
            text: join_words(&utterance.words),
        });
        let max_bytes = to_frame_count(context_ms.min(MAX_CONTEXT_MS)) as usize * FRAME_BYTES;
        while self.0.iter().map(|other| other.audio.len()).sum::<usize>() > max_bytes {
            self.0.remove(0);
        }
    }

    /// Takes the current words of the `logged` utterance, and removes it if they are not the caller's.
    pub fn update_words(&mut self, logged: &UtteranceFinalized) {
        let has_words = !logged.words.is_empty() && !logged.is_backchannel;
        self.0.retain_mut(|utterance| {
            let is_logged = utterance.first_frame == logged.first_frame && !logged.is_keypad;
            if is_logged {
                utterance.text = join_words(&logged.words);
            }
            has_words || !is_logged
        });
    }

    /// Removes the utterances that start before `frame`.
    pub fn discard_before(&mut self, frame: u32) {
        self.0.retain(|utterance| utterance.first_frame >= frame);
    }

    pub(super) fn list_before(&self, frame: u32) -> Vec<EarlierUtterance> {
        let earlier = self.0.iter().filter(|other| other.first_frame < frame);
        earlier.cloned().collect()
    }
}
