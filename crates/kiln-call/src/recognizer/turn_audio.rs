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
        if context_ms == 0 {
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

    /// Takes the words of the `logged` utterance and its revision. It is removed unless they are the caller's.
    pub fn apply_final(&mut self, logged: &UtteranceFinalized) {
        let index = self
            .0
            .iter()
            .position(|other| other.first_frame == logged.first_frame);
        let Some(index) = index.filter(|_| !logged.is_keypad) else {
            return;
        };
        if logged.words.is_empty() || logged.is_backchannel {
            self.0.remove(index);
            return;
        }
        self.0[index].text = join_words(&logged.words);
        if let Some(revision) = &logged.revision {
            let mut words = &revision.words[..];
            for earlier in self.0[..index].iter_mut().rev() {
                if earlier.first_frame >= revision.first_frame {
                    let start =
                        words.partition_point(|word| word.first_frame < earlier.first_frame);
                    (earlier.text, words) = (join_words(&words[start..]), &words[..start]);
                }
            }
        }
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
