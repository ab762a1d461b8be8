//! The workers behind a hosted call, and its fixed prompts.

use kiln_call::{Prompt, PromptKind, Prompts};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Response, ToWorker};
use kiln_protocol::{Audio, Timestamp};

/// One worker for each [`Stage`].
pub trait Stages {
    /// What a frame of the `tts` worker's audio encodes.
    type WordFrame;

    /// Passes `message` to the worker of `stage`.
    fn send_message(&mut self, stage: Stage, now: Timestamp, message: ToWorker);

    /// Returns when [`Self::poll_responses`] is due.
    fn get_deadline(&self) -> Timestamp;

    /// Returns the responses that are ready at `now`.
    fn poll_responses(&mut self, now: Timestamp) -> Vec<Response>;

    /// Decodes a frame that the client plays.
    fn decode_frame(audio: &Audio) -> Self::WordFrame;
}

/// Returns the text of the prompt of `kind`.
pub fn select_prompt_text(texts: &kiln_agent::Prompts, kind: PromptKind) -> &str {
    match kind {
        PromptKind::Greeting => &texts.greeting,
        PromptKind::Filler => &texts.filler,
        PromptKind::StillThere => &texts.still_there,
        PromptKind::SayAgain => &texts.say_again,
        PromptKind::Transfer => &texts.transfer,
        PromptKind::TransferFailed => &texts.transfer_failed,
        PromptKind::Goodbye => &texts.goodbye,
        PromptKind::LineFault => texts.line_fault.as_deref().unwrap_or_default(),
    }
}

/// Synthesizes `texts` and their translations.
pub fn build_prompts(
    texts: &kiln_agent::Prompts,
    synthesize_prompt: &mut impl FnMut(&str) -> Prompt,
) -> Prompts {
    let mut prompts = Prompts::default();
    prompts.lexicon = (&texts.word_lists).into();
    for kind in PromptKind::ALL {
        prompts.set_prompt(kind, synthesize_prompt(select_prompt_text(texts, kind)));
    }
    for translation in &texts.translations {
        let translated_prompts = build_prompts(translation, synthesize_prompt);
        (prompts.translations).insert(translation.language.clone(), translated_prompts);
    }
    prompts
}
