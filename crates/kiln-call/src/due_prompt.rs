//! Keeps a prompt that reports the call's fate due until the client has played all of it.

use kiln_protocol::Epoch;
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;

use crate::{PromptKind, Prompts};

/// The last [`PromptKind::TransferFailed`], [`PromptKind::Transfer`] or [`PromptKind::Goodbye`].
#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct DuePrompt {
    kind: Option<PromptKind>,
    /// The playout position of its end, unless an epoch raise has cancelled it.
    end: Option<(Epoch, u32)>,
    has_started: bool,
    is_played: bool,
}

impl DuePrompt {
    pub fn new(kind: PromptKind) -> Self {
        Self {
            kind: Some(kind),
            ..Default::default()
        }
    }

    /// Returns the prompt if it is neither playing nor played.
    pub fn get_unstarted_kind(&self) -> Option<PromptKind> {
        self.kind.filter(|_| self.end.is_none())
    }

    /// Returns the prompt if the caller may have heard a part of it.
    pub fn get_started_kind(&self) -> Option<PromptKind> {
        self.kind.filter(|_| self.has_started)
    }

    pub fn apply_record(&mut self, record: &Record, prompts: &Prompts) {
        match &record.kind {
            Some(Kind::TransferFailed(_)) => *self = Self::new(PromptKind::TransferFailed),
            Some(Kind::PlatformFailed(_)) => *self = Self::new(PromptKind::Transfer),
            Some(Kind::SegmentStarted(segment)) if segment.is_fixed_prompt => {
                // No record precedes the goodbye.
                if self.get_unstarted_kind().is_none()
                    && segment.text == prompts.get_prompt(PromptKind::Goodbye).text
                {
                    *self = Self::new(PromptKind::Goodbye);
                }
                if self.get_unstarted_kind().is_some() {
                    let frame_count: u32 = segment.word_frame_counts.iter().sum();
                    self.end = Some((segment.epoch, segment.first_frame_index + frame_count));
                    self.has_started = true;
                }
            }
            Some(Kind::SegmentStarted(_)) if self.kind == Some(PromptKind::Goodbye) => {
                *self = Self::default()
            }
            Some(Kind::EpochRaised(raised)) if !self.is_played => {
                let played = raised.played.unwrap_or_default();
                self.end
                    .take_if(|end| (played.epoch, played.frame_count) < *end);
                self.is_played = self.end.is_some();
            }
            Some(Kind::UtteranceFinalized(utterance))
                if self.kind == Some(PromptKind::Goodbye)
                    && !utterance.is_backchannel
                    && !utterance.words.is_empty() =>
            {
                *self = Self::default()
            }
            // An owner has continued the dialogue.
            Some(Kind::StepCommitted(_) | Kind::StepStarted(_))
                if self.kind == Some(PromptKind::Transfer) =>
            {
                *self = Self::default()
            }
            _ => {}
        }
    }
}
