//! Fixed prompts, which answer no transcript and are synthesized before any call starts.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiln_protocol::{Audio, has_word_times};

use crate::policy::Lexicon;

/// The purpose of a fixed prompt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize, serde::Serialize)]
pub enum PromptKind {
    /// Opens the call.
    Greeting,
    /// Covers a late reply or a slow action.
    Filler,
    /// Follows a long silence.
    StillThere,
    /// Follows a sound without words, or a gap.
    SayAgain,
    /// Precedes a transfer when the platform cannot continue.
    Transfer,
    /// Follows a failed transfer.
    TransferFailed,
    /// Precedes a hang-up after repeated silence.
    Goodbye,
    /// Precedes the agent's next words after a gap between two sources.
    LineFault,
}

impl PromptKind {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::Greeting,
        Self::Filler,
        Self::StillThere,
        Self::SayAgain,
        Self::Transfer,
        Self::TransferFailed,
        Self::Goodbye,
        Self::LineFault,
    ];
}

/// Synthesized speech.
#[derive(Clone, Debug, Default)]
pub struct Prompt {
    /// The words.
    pub text: String,
    /// The length of each word.
    pub word_frame_counts: Vec<u32>,
    /// The frames.
    pub audio: Arc<[Audio]>,
}

/// One prompt of each kind. A prompt that has not been set is empty, and calls skip it.
#[derive(Clone, Debug, Default)]
pub struct Prompts {
    prompts: [Prompt; PromptKind::ALL.len()],
    /// The word lists of the prompts' language.
    pub lexicon: Lexicon,
    /// The prompts of the agent's other languages, by tag.
    pub translations: BTreeMap<String, Prompts>,
}

impl Prompts {
    /// Returns whether no prompt has audio, as until an agent's prompts are synthesized.
    pub(crate) fn is_empty(&self) -> bool {
        (PromptKind::ALL.into_iter()).all(|kind| self.get_prompt(kind).audio.is_empty())
    }

    /// Returns whether the `tts` workers that synthesized the prompts give no word times.
    pub(crate) fn lacks_word_times(&self) -> bool {
        (self.prompts.iter())
            .any(|prompt| !prompt.audio.is_empty() && !has_word_times(&prompt.word_frame_counts))
    }

    /// Returns the prompts of `language`, or these if it has none.
    pub(crate) fn get_translation(&self, language: Option<&str>) -> &Self {
        (language.and_then(|language| self.translations.get(language))).unwrap_or(self)
    }

    /// Replaces the prompt of `kind`.
    pub fn set_prompt(&mut self, kind: PromptKind, prompt: Prompt) {
        self.prompts[kind as usize] = prompt;
    }

    /// Returns the prompt of `kind`.
    pub fn get_prompt(&self, kind: PromptKind) -> &Prompt {
        &self.prompts[kind as usize]
    }
}
