//! Holds an approval until the carrier has reported whether it received the terms.

use super::Call;
use crate::consent::{PendingConsent, Stage};
use crate::timing::to_frame_count;

/// A frame with `PLAYOUT_REPORTED` accounts for the audio that was sent this long before it.
const REPORT_LAG_FRAMES: u32 = to_frame_count(1_000);
/// A carrier without a report for five RTCP intervals has stopped reporting (RFC 3550, section 6.3.5).
const REPORTER_TIMEOUT_FRAMES: u32 = to_frame_count(25_000);
/// How long after the hold's end the report may arrive. With the hold, it covers one lost report.
const REPORT_TIMEOUT_FRAMES: u32 = to_frame_count(8_000);

impl Call {
    /// Notes that the next frame has `PLAYOUT_REPORTED`.
    #[cold]
    pub(super) fn record_playout_report(&mut self) {
        let frame = &mut self.consents.losses.playout_report_frame;
        // A new owner may replay a frame that precedes the logged one.
        *frame = (*frame).max(Some(self.line.frame_count));
    }

    /// Returns whether the carrier sends reception reports, and none covers the terms of `consent`.
    pub(super) fn is_playout_report_due(&self, consent: &PendingConsent) -> bool {
        consent.stage == Stage::Deciding
            && (self.consents.losses.playout_report_frame)
                .zip(consent.evidence.get_terms_end_frame())
                .is_some_and(|(report_frame, terms_end_frame)| {
                    report_frame < terms_end_frame + REPORT_LAG_FRAMES
                        && report_frame + REPORTER_TIMEOUT_FRAMES >= terms_end_frame
                })
    }

    /// Returns whether the hold of `consent`, which ends at `end_frame`, can wait no longer for that report.
    pub(super) fn is_playout_report_overdue(
        &self,
        consent: &PendingConsent,
        end_frame: u32,
    ) -> bool {
        self.is_playout_report_due(consent)
            && self.line.frame_count > end_frame + REPORT_TIMEOUT_FRAMES
    }
}
