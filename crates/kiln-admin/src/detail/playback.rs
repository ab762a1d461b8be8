//! When each agent frame was played, from the playout positions in the caller's frames.

use std::collections::BTreeMap;

use kiln_protocol::Epoch;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{Record, SegmentStarted, record::Kind};

const MAX_JITTER_FRAMES: u32 = 2;

/// For each epoch and each of its played frames, the index of the simultaneous caller frame.
pub(crate) struct Playback(BTreeMap<Epoch, Vec<u32>>);

impl Playback {
    pub fn new(frames: &[CallerFrame]) -> Self {
        let mut epochs = BTreeMap::<Epoch, Vec<u32>>::new();
        // Positions come from the client, so the total that they can claim is bounded.
        let mut remaining_count = 2 * frames.len() + 1000;
        let mut next_index = 0;
        for (index, frame) in (0u32..).zip(frames) {
            let played = epochs.entry(frame.played_epoch).or_default();
            let new_count = (frame.played_frame_count as usize)
                .saturating_sub(played.len())
                .min(remaining_count);
            remaining_count -= new_count;
            // Jitter delays a report by a few frames; only a longer delay is a pause in playout.
            let reported_index = index.saturating_sub(new_count as u32);
            if new_count > 0
                && (played.is_empty() || reported_index > next_index + MAX_JITTER_FRAMES)
            {
                next_index = reported_index.max(next_index.min(index));
            }
            played.extend((next_index..).take(new_count));
            next_index += new_count as u32;
        }
        Self(epochs)
    }

    /// For a call without frames: each segment plays from its record until its epoch or the line ends.
    pub fn estimate_from_records(records: &[Record]) -> Self {
        let mut epochs = BTreeMap::<Epoch, Vec<u32>>::new();
        for record in records {
            let position = match &record.kind {
                Some(Kind::SegmentStarted(segment)) => {
                    let played = epochs.entry(segment.epoch).or_default();
                    played.resize(segment.first_frame_index as usize, record.frame_count);
                    let first_frame = played
                        .last()
                        .map_or(0, |last| last + 1)
                        .max(record.frame_count);
                    played.extend(
                        first_frame..first_frame + segment.word_frame_counts.iter().sum::<u32>(),
                    );
                    continue;
                }
                Some(Kind::EpochRaised(raised)) => raised.played,
                Some(Kind::LineClosed(_) | Kind::CallClosed(_)) => None,
                _ => continue,
            };
            if let Some((&epoch, played)) = epochs.iter_mut().next_back() {
                played.truncate(match position {
                    Some(position) if position.epoch == epoch => position.frame_count as usize,
                    Some(position) if position.epoch < epoch => 0,
                    _ => played.partition_point(|&frame| frame < record.frame_count),
                });
            }
        }
        Self(epochs)
    }

    /// Returns the caller frame index for each frame of `segment` that was played.
    pub fn get_played_frames(&self, segment: &SegmentStarted) -> &[u32] {
        // A segment whose length never became known is the last of its epoch.
        let frame_count = match segment.word_frame_counts.as_slice() {
            [] => usize::MAX,
            counts => counts.iter().map(|&count| count as usize).sum(),
        };
        let played = self
            .0
            .get(&segment.epoch)
            .and_then(|played| played.get(segment.first_frame_index as usize..));
        played.map_or(&[], |played| &played[..frame_count.min(played.len())])
    }

    /// Counts the words of `segment` that were played in full.
    pub fn count_heard_words(&self, segment: &SegmentStarted) -> usize {
        let mut played = self.get_played_frames(segment);
        segment
            .word_frame_counts
            .iter()
            .map_while(|&count| played.split_off(..count as usize))
            .count()
    }
}
