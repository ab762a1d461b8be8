//! Learns how a source suppresses silence.
//!
//! The marker bit starts a talkspurt, but a relay that renumbers packets also sets it after an upstream loss.

/// A source that sends this many quiet samples (3 s) in a row has stopped suppressing silence.
const MAX_QUIET_SAMPLE_COUNT: u32 = 24_000;
/// A talkspurt that ends with this many quiet samples (60 ms) has a hangover.
const MIN_HANGOVER_SAMPLE_COUNT: u32 = 480;

#[derive(Default)]
pub(super) struct SuppressionHistory {
    /// The source has skipped time since its last long run of quiet samples.
    has_skipped: bool,
    /// The last talkspurt with speech went on after that speech.
    has_hangover: bool,
    has_speech_since_skip: bool,
}

impl SuppressionHistory {
    /// `quiet_sample_count` is the length of the quiet audio that the stream now ends with.
    pub fn record_audio(&mut self, quiet_sample_count: u32) {
        self.has_speech_since_skip |= quiet_sample_count == 0;
        self.has_skipped &= quiet_sample_count < MAX_QUIET_SAMPLE_COUNT;
    }

    /// Records a jump of the timestamp that follows `quiet_sample_count` quiet samples.
    pub fn record_skip(&mut self, quiet_sample_count: u32) {
        self.has_skipped = true;
        if std::mem::take(&mut self.has_speech_since_skip) {
            self.has_hangover = quiet_sample_count >= MIN_HANGOVER_SAMPLE_COUNT;
        }
    }

    /// Returns whether a pause at this point would be like the source's earlier ones.
    pub fn is_pause_plausible(&self, is_in_speech: bool, is_source_continuous: bool) -> bool {
        !(is_in_speech && self.has_hangover) && (self.has_skipped || !is_source_continuous)
    }
}
