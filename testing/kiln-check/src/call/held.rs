//! The agent audio that a gateway's fault can delay.

use kiln_protocol::record::CloseReason;
use kiln_protocol::record::record::Kind;

use super::CallCheck;
use crate::findings::Exemption;
use crate::observation::{HeardRun, Transport};

impl CallCheck<'_> {
    /// Exempts `runs`, and counts them apart, if a faulty gateway can have held them past its fence
    /// and lost the call before it logged its playout position.
    pub(super) fn exempt_audio_held_by_gateway<'r>(
        &mut self,
        runs: impl Iterator<Item = &'r HeardRun> + Clone,
    ) -> bool {
        let frame_count = count_frames(runs.clone());
        let is_in_fault = |run: &HeardRun| {
            let sent_count = self.observation.count_frames_by(run.last_arrival);
            let gateway = self.observation.find_gateway(sent_count.saturating_sub(1));
            gateway.is_some_and(|gateway| {
                self.faults
                    .excuses_held_audio(gateway, run.last_arrival, frame_count)
            })
        };
        let is_held = self.observation.transport == Transport::Carrier
            && (self.log.frames.samples.iter().any(|sample| sample.leg > 0)
                || self.has_lost_last_leg())
            && runs.into_iter().all(is_in_fault);
        if is_held {
            self.findings
                .excused
                .add(Exemption::FramesHeldByGateways, u64::from(frame_count));
        }
        is_held
    }

    /// Returns whether the leg of the last logged frame did not close the call itself.
    pub(super) fn has_lost_last_leg(&self) -> bool {
        let last_leg = u32::from(self.log.frames.get_leg(u32::MAX));
        let frame_count = self.log.frames.len();
        (self.log.records.iter())
            .find_map(|record| match record.kind.as_ref()? {
                Kind::LegStarted(started)
                    if record.frame_count == frame_count && started.leg != last_leg =>
                {
                    Some(true)
                }
                // A later source can fail before any of its frames is logged.
                Kind::SourceEnded(ended)
                    if !ended.is_complete
                        && (ended.source == last_leg
                            || ended.source > last_leg && record.frame_count == frame_count) =>
                {
                    Some(true)
                }
                Kind::OwnerChanged(owner)
                    if record.frame_count == frame_count && owner.source != last_leg =>
                {
                    Some(true)
                }
                Kind::LineClosed(closed) => Some(closed.reason() == CloseReason::Lost),
                _ => None,
            })
            .unwrap_or(true)
    }
}

pub(super) fn count_frames<'r>(runs: impl Iterator<Item = &'r HeardRun>) -> u32 {
    runs.map(|run| run.frame_count).sum()
}
