//! Logs the anchors that a lagging source has yet to reach, so that the next controller has them too.

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{AudioDigest, SourcePosition, SourcesLagging};

use super::input::{Alignment, Input};
use super::{Anchor, MAX_BACKLOG_FRAME_COUNT, Merger};
use crate::Effect;

impl Merger {
    /// Returns whether `input` may still deliver the audio of `anchor`, or that of a loss next to it.
    fn needs_anchor(&self, input: &Input, anchor: &Anchor) -> bool {
        (input.get_min_position()
            ..input
                .position
                .saturating_add(MAX_BACKLOG_FRAME_COUNT as u32))
            .contains(&anchor.index)
            && (self.has_exact_copies || anchor.matches_frame(input, Some(anchor.digest)))
            && input.alignment != Alignment::Mismatched
    }

    /// Appends a record if a source has yet to reach an anchor below `end_index` that no record has.
    pub(super) fn log_lagging_sources(&mut self, end_index: u32, effects: &mut Vec<Effect>) {
        let first_index = self.first_unlogged_anchor;
        self.first_unlogged_anchor = first_index.max(end_index);
        if self
            .inputs
            .iter()
            .all(|input| input.get_min_position() >= end_index)
        {
            return;
        }
        // This runs for each frame while a lost gateway is awaited, and a search would miss the cache.
        let max_anchor_count = self.mark.frame_count.saturating_sub(first_index) as usize;
        let anchors = (self
            .anchors
            .range(self.anchors.len().saturating_sub(max_anchor_count)..))
        .skip_while(|anchor| anchor.index < first_index);
        let is_needed =
            |anchor: &&Anchor| (self.inputs.iter()).any(|input| self.needs_anchor(input, anchor));
        let mut due_anchors = anchors
            .clone()
            .take_while(|anchor| anchor.index < end_index);
        if !due_anchors.any(|anchor| is_needed(&anchor)) {
            return;
        }
        let anchors = anchors.filter(is_needed);
        let digests = Vec::from_iter(anchors.map(|anchor| AudioDigest {
            frame_index: anchor.index,
            digest: anchor.digest,
            keypad: (anchor.keypad != 0).then_some(anchor.keypad.into()),
            is_redundant: anchor.is_redundant.then_some(true),
        }));
        let mut sources = Vec::new();
        for input in (self.inputs.iter_mut()).filter(|input| input.position < end_index) {
            let resolved_count = input.next_sequence - input.pending.len() as u32;
            if let Some(offset) = input
                .logged_offset
                .take()
                .filter(|_| !input.is_sequence_known)
            {
                input.position_sequence = u32::try_from(i64::from(input.position) - offset).ok();
            }
            sources.push(SourcePosition {
                source: input.source,
                sequence: input.position_sequence.unwrap_or(resolved_count),
                position: input.position,
                resolved_count,
            });
        }
        self.first_unlogged_anchor = self.mark.frame_count;
        let lagging = SourcesLagging { sources, digests };
        self.append_record(Kind::SourcesLagging(lagging), effects);
    }

    pub(super) fn restore_lagging_sources(&mut self, lagging: &SourcesLagging) {
        let first_index = lagging
            .digests
            .first()
            .map_or(u32::MAX, |audio| audio.frame_index);
        // A new controller repeats the anchors that it has read.
        while self
            .anchors
            .pop_back_if(|anchor| anchor.index >= first_index)
            .is_some()
        {}
        (self.anchors).extend(lagging.digests.iter().map(|audio| Anchor {
            digest: audio.digest,
            index: audio.frame_index,
            keypad: audio.keypad() as u8,
            is_redundant: audio.is_redundant(),
        }));
        for source in &lagging.sources {
            if let Some(index) = self.find_input(source.source) {
                let input = &mut self.inputs[index];
                (input.position, input.logged_offset) = (source.position, None);
                input.next_sequence = input.next_sequence.max(source.resolved_count);
                input.position_sequence = Some(source.sequence);
            }
        }
    }
}
