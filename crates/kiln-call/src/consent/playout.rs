//! What the line shows about the arrival of the agent's audio. The client's playout position only
//! says what a gateway has written to the carrier.

use std::ops::Range;

use kiln_consent::REPORT_LAG_FRAMES;
use kiln_protocol::record::PlayoutEvidence;

use crate::timing::to_frame_count;

/// A carrier without a report for this long has stopped reporting. It is below the default `reply_timeout_ms`.
const REPORTER_TIMEOUT_FRAMES: u32 = to_frame_count(35_000);
/// A frame without `PLAYOUT_LATE` shows that the audio that was sent this long before it has played.
const MARK_LAG_FRAMES: u32 = to_frame_count(500);
/// The delay toward the caller that a hold allows for without evidence.
const ASSUMED_DELAY_FRAMES: u32 = to_frame_count(1_000);
/// The hold's time after the announcement, with its margin for jitter.
const REACTION_FRAMES: u32 = to_frame_count(1_200);
const MAX_RUN_COUNT: usize = 64;

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct PlayoutMonitor {
    /// What the client declared when it opened the call.
    pub declared_evidence: PlayoutEvidence,
    /// The last frame with `PLAYOUT_REPORTED`.
    pub report_frame: Option<u32>,
    /// The last two reports were further apart than a hold can wait.
    are_reports_rare: bool,
    /// The recent runs of frames with `PLAYOUT_LATE`, in order.
    late_runs: Vec<Range<u32>>,
}

impl PlayoutMonitor {
    pub fn add_report(&mut self, frame: u32) {
        self.are_reports_rare = self.report_frame.is_some() && self.is_report_overdue(frame);
        // A new owner may replay a frame that precedes the logged one.
        self.report_frame = self.report_frame.max(Some(frame));
    }

    pub fn add_late_frame(&mut self, frame: u32) {
        match self.late_runs.last_mut() {
            Some(run) if run.end == frame => run.end += 1,
            _ => self.late_runs.push(frame..frame + 1),
        }
        if self.late_runs.len() > MAX_RUN_COUNT {
            // Overstating a delay is safe.
            self.late_runs[0].start = self.late_runs.remove(0).start;
        }
    }

    /// Returns, once, whether playout was late at `frame`.
    pub fn take_late_frame(&mut self, frame: u32) -> bool {
        let run = self.late_runs.iter_mut().find(|run| run.contains(&frame));
        run.map(|run| run.start = frame + 1).is_some()
    }

    /// Returns whether the caller has had time to react to the last audio that played late.
    pub fn has_caught_up(&self, frame_count: u32) -> bool {
        (self.late_runs.last()).is_none_or(|run| run.end + REACTION_FRAMES <= frame_count)
    }

    /// Returns the evidence that a request at `frame_count` can wait for.
    pub fn select_evidence(&self, frame_count: u32) -> PlayoutEvidence {
        match self.declared_evidence {
            _ if !(self.are_reports_rare || self.is_report_overdue(frame_count)) => {
                PlayoutEvidence::Reports
            }
            PlayoutEvidence::Reports => PlayoutEvidence::None,
            evidence => evidence,
        }
    }

    /// Returns whether the carrier has sent no report in the [`REPORTER_TIMEOUT_FRAMES`] before `frame_count`.
    pub fn is_report_overdue(&self, frame_count: u32) -> bool {
        frame_count >= self.get_report_deadline()
    }

    pub fn get_report_deadline(&self) -> u32 {
        (self.report_frame).map_or(0, |frame| frame + REPORTER_TIMEOUT_FRAMES + 1)
    }

    /// Returns the frame from which the audio sent by `sent_frame` counts as arrived, or `None` while that awaits a report.
    pub fn find_arrival_frame(&self, evidence: PlayoutEvidence, sent_frame: u32) -> Option<u32> {
        match evidence {
            PlayoutEvidence::Position => Some(sent_frame),
            PlayoutEvidence::Marks => Some(sent_frame + MARK_LAG_FRAMES),
            PlayoutEvidence::None => Some(sent_frame + ASSUMED_DELAY_FRAMES),
            PlayoutEvidence::Reports => {
                (self.report_frame).filter(|frame| *frame >= sent_frame + REPORT_LAG_FRAMES)
            }
        }
    }
}
