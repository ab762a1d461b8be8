//! Logs how much of a request for consent the client has played, and when that has reached the caller.

use kiln_consent::PhraseClass;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{ConsentArrived, PlayoutEvidence, record::Kind};

use super::Call;
use crate::Context;
use crate::consent::PendingConsent;

impl Call {
    /// Sets what the client's `Open` declared. The `CallOpened` record has it for a new owner.
    pub fn set_playout_evidence(&mut self, evidence: PlayoutEvidence) {
        self.consents.playout.declared_evidence = evidence;
    }

    /// Returns what the client's `Open` declared.
    pub fn get_playout_evidence(&self) -> PlayoutEvidence {
        self.consents.playout.declared_evidence
    }

    /// Notes what the `flags` of the next frame say about the agent's audio.
    #[cold]
    pub(super) fn record_playout_flags(&mut self, flags: u8) {
        let is_late = flags & CallerFrame::PLAYOUT_LATE != 0;
        // Late audio that is discarded after the answer is none of the terms.
        let is_answered = |consent: &PendingConsent| !consent.evidence.get_turns().is_empty();
        let has_loss = flags & CallerFrame::PLAYOUT_LOSS != 0;
        let playout = &self.consents.playout;
        if has_loss && !is_late && playout.declared_evidence == PlayoutEvidence::Reports {
            let frames = playout.report_frame.unwrap_or(0)..self.line.frame_count;
            self.consents.losses.add_reported_loss(frames);
            self.wakeup.wake_at_frame(0);
        } else if has_loss && !(is_late && self.consents.iter_deciding().all(is_answered)) {
            self.record_playout_loss();
        }
        if is_late {
            self.consents.playout.add_late_frame(self.line.frame_count);
        }
    }

    /// Notes that the next frame reports a loss of the agent's audio.
    #[cold]
    pub(super) fn record_playout_loss(&mut self) {
        let index = self.line.frame_count;
        self.consents.losses.unlogged_playout_loss = Some(index..index);
        self.wakeup.wake_at_frame(0);
    }

    /// Notes that the next frame has `PLAYOUT_REPORTED`.
    #[cold]
    pub(super) fn record_playout_report(&mut self) {
        self.consents.playout.add_report(self.line.frame_count);
        if self.consents.needs_evidence() {
            self.wakeup.wake_at_frame(0);
        }
    }

    /// Reports an approval that began while the terms may not have played, once.
    pub(super) fn check_answer_after_playout(&mut self) {
        // A SIP gateway sets the flag only on its own backlog, which says nothing about playout.
        if self.consents.playout.declared_evidence == PlayoutEvidence::Reports {
            return;
        }
        let answer_start = (self.consents.iter_deciding())
            .filter_map(|consent| consent.evidence.get_turns().first())
            .filter(|answer| answer.class == PhraseClass::Approval)
            .map(|answer| answer.frames.start)
            .max();
        if answer_start.is_some_and(|frame| self.consents.playout.take_late_frame(frame)) {
            self.record_playout_loss();
        }
    }

    pub(super) fn log_playout(&mut self, context: &mut Context) {
        let frame_count = self.line.frame_count;
        while let Some(pending) = self.consents.speech.get_next_mark() {
            let reply = (self.history.replies.iter()).rfind(|reply| reply.id == pending.step_id);
            let (speech, position) = (&mut self.consents.speech, self.playout.played);
            match reply.and_then(|reply| speech.poll_mark(reply, position, frame_count)) {
                Some(played) => self.append_record(Kind::ConsentPlayed(played), context),
                None => return self.wakeup.wake_at_frame(frame_count + 1),
            }
        }
        while let Some(arrived) = self.poll_arrival() {
            self.append_record(Kind::ConsentArrived(arrived), context);
        }
    }

    fn poll_arrival(&mut self) -> Option<ConsentArrived> {
        let playout = &self.consents.playout;
        for consent in self.consents.iter_deciding() {
            let evidence = &consent.evidence;
            let Some(sent_frame) = evidence.get_last_sent_frame() else {
                continue;
            };
            match playout.find_arrival_frame(consent.playout_evidence, sent_frame) {
                _ if evidence.has_audio_arrived() || self.phase.is_line_closed() => {}
                Some(frame) if frame <= self.line.frame_count => {
                    return Some(ConsentArrived { id: consent.id });
                }
                Some(frame) => self.wakeup.wake_at_frame(frame),
                None => self.wakeup.wake_at_frame(playout.get_report_deadline()),
            }
        }
        None
    }

    /// Returns whether the carrier sends reception reports, and none covers the terms of an open request.
    pub(super) fn has_unreported_terms(&self) -> bool {
        self.consents.iter_deciding().any(|consent| {
            (consent.evidence.get_terms_end_frame()).is_some_and(|frame| {
                (self.consents.playout)
                    .find_arrival_frame(consent.playout_evidence, frame)
                    .is_none()
            })
        })
    }
}
