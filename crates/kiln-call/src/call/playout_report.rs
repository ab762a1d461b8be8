//! Holds an approval until the carrier has reported whether it received the terms.

use super::Call;
use crate::consent::{PendingConsent, Stage};
use crate::timing::to_frame_count;

/// A frame with `PLAYOUT_REPORTED` accounts for the audio that was sent this long before it.
const REPORT_LAG_FRAMES: u32 = to_frame_count(1_000);
/// A carrier without a report for this long has stopped reporting. It is below the default `reply_timeout_ms`.
const REPORTER_TIMEOUT_FRAMES: u32 = to_frame_count(35_000);

impl Call {
    /// Notes that the next frame has `PLAYOUT_REPORTED`.
    #[cold]
    pub(super) fn record_playout_report(&mut self) {
        let (losses, index) = (&mut self.consents.losses, self.line.frame_count);
        losses.are_reports_rare = (losses.playout_report_frame)
            .is_some_and(|frame| frame + REPORTER_TIMEOUT_FRAMES < index);
        // A new owner may replay a frame that precedes the logged one.
        losses.playout_report_frame = losses.playout_report_frame.max(Some(index));
    }

    /// Returns whether the carrier sends reception reports, and none covers the terms of `consent`.
    pub(super) fn is_playout_report_due(&self, consent: &PendingConsent) -> bool {
        consent.stage == Stage::Deciding
            && !self.consents.losses.are_reports_rare
            && (self.consents.losses.playout_report_frame)
                .zip(consent.evidence.get_terms_end_frame())
                .is_some_and(|(report_frame, terms_end_frame)| {
                    report_frame < terms_end_frame + REPORT_LAG_FRAMES
                        && report_frame + REPORTER_TIMEOUT_FRAMES >= terms_end_frame
                })
    }

    /// Returns whether the carrier has stopped reporting before that report.
    pub(super) fn is_playout_report_overdue(&self, consent: &PendingConsent) -> bool {
        self.is_playout_report_due(consent)
            && (self.consents.losses.playout_report_frame)
                .is_some_and(|frame| self.line.frame_count > frame + REPORTER_TIMEOUT_FRAMES)
    }
}
