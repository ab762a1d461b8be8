//! The log of a short call with one payout. Shared with the `generate_archive` example.

use kiln_archive::{LoggedRecord, Manifest, PackPart};
use kiln_protocol::dialogue::{
    Action, ActionId, ActionResult, ActionStatus, HeardReply, Plan, StepInput,
};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::*;
use kiln_protocol::{CallId, Epoch, Message};
use zerocopy::FromZeros;

pub const FRAME_COUNT: u32 = 400;
pub const APPROVAL: &str = "yes <b>pay</b> <img/src=x/onerror=alert(1)>";
pub const RESUME_TOKEN: &str = "resume-token";
/// Ten frames a word from frame 10. The caller interrupts the fourth word.
const OFFER: &str = "offering 900 pounds for everything";
const PAYOUT_ID: ActionId = ActionId {
    turn: 1,
    step: 0,
    index: 1,
};

pub struct SampleCall {
    pub id: CallId,
    pub caller: String,
    pub policy: String,
    pub claim: String,
    pub payout_status: ActionStatus,
    pub has_gap_in_offer: bool,
    pub late_frame: Option<CallerFrame>,
    pub frame_flags: u8,
}

impl SampleCall {
    /// One call in seven has the policy `busy`.
    pub fn new(index: u64, unix_ms: u64, payout_status: ActionStatus) -> Self {
        let random = index.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        Self {
            id: CallId::new(unix_ms, 0, random),
            caller: format!("+1555{index:07}"),
            policy: if index.is_multiple_of(7) {
                "busy".to_owned()
            } else {
                format!("{:010}", random >> 31)
            },
            claim: format!("claim-{random:016x}"),
            payout_status,
            has_gap_in_offer: false,
            late_frame: None,
            frame_flags: 0,
        }
    }

    /// Each frame's audio starts with the caller's number.
    pub fn build_audio(&self) -> PackPart {
        let build_frame = |sequence: u32| {
            let mut frame = CallerFrame {
                sequence,
                flags: self.frame_flags,
                played_epoch: Epoch::new(1, 0),
                played_frame_count: sequence.saturating_sub(10).min(35),
                ..CallerFrame::new_zeroed()
            };
            frame.audio[..self.caller.len()].copy_from_slice(self.caller.as_bytes());
            frame
        };
        let frames: Vec<_> = (0..FRAME_COUNT).map(build_frame).collect();
        // The last two are sent but not played.
        let build_sent_frame = |index| kiln_protocol::frame::SentFrame {
            caller_index: index + 8,
            epoch: Epoch::new(1, 0),
            index,
            audio: [index as u8; _],
        };
        let sent_frames: Vec<_> = (0..37).map(build_sent_frame).collect();
        let mut block = Vec::new();
        kiln_protocol::frame_codec::encode_frames(&frames, &sent_frames, &mut block);
        PackPart {
            call_id: self.id,
            caller_number: Some(self.caller.clone()),
            first_frame: 0,
            frame_count: FRAME_COUNT,
            blocks: vec![block.into()],
        }
    }

    /// The manifest, without audio parts.
    pub fn build_manifest(&self) -> Manifest {
        let segment = SegmentStarted {
            epoch: Epoch::new(1, 0),
            text: OFFER.into(),
            word_frame_counts: vec![10; 5],
            turn: Some(0),
            step: Some(0),
            ..Default::default()
        };
        let revision = EpochRaised {
            epoch: Epoch::new(1, 2),
            cause: EpochCause::Revision.into(),
            cancelled_transcript: Some("yes play".into()),
            timing: Some(AttemptTiming {
                started_frame: 90,
                ..Default::default()
            }),
            ..Default::default()
        };
        let words = APPROVAL
            .split(' ')
            .map(|text| Word {
                text: text.into(),
                ..Default::default()
            })
            .collect();
        let result = ActionResult {
            id: PAYOUT_ID,
            status: self.payout_status.into(),
            ..Default::default()
        };
        let mut records = vec![
            (
                0,
                Kind::CallOpened(CallOpened {
                    caller_number: self.caller.clone(),
                    ..Default::default()
                }),
            ),
            (0, Kind::CarrierState(RESUME_TOKEN.into())),
            (
                5,
                Kind::StepCommitted(StepCommitted {
                    epoch: segment.epoch,
                    reply: OFFER.into(),
                    ..Default::default()
                }),
            ),
            (5, Kind::SegmentStarted(segment)),
            (95, Kind::EpochRaised(revision)),
            (
                100,
                Kind::UtteranceFinalized(UtteranceFinalized {
                    first_frame: 42,
                    end_frame: 85,
                    words,
                    ..Default::default()
                }),
            ),
            (115, Kind::StepCommitted(self.build_approval_step())),
            (
                235,
                Kind::ActionReleased(ActionReleased {
                    id: PAYOUT_ID,
                    ..Default::default()
                }),
            ),
            (280, Kind::ActionFinished(result)),
            (FRAME_COUNT, Kind::CallClosed(CallClosed::default())),
        ];
        if let Some(frame) = &self.late_frame {
            let late = LateFrames {
                source: 0,
                position: 20,
                frames: zerocopy::IntoBytes::as_bytes(frame).to_vec().into(),
            };
            records.insert(records.len() - 1, (FRAME_COUNT, Kind::LateFrames(late)));
        }
        if self.payout_status == ActionStatus::Parked {
            records.retain(|(_, kind)| !matches!(kind, Kind::ActionReleased(_)));
        }
        let encode_record = |(frame_count, kind)| LoggedRecord {
            frame_count,
            body: Record {
                frame_count,
                kind: Some(kind),
                ..Default::default()
            }
            .encode_to_vec()
            .into(),
        };
        Manifest {
            call_id: self.id,
            frame_count: FRAME_COUNT,
            records: records.into_iter().map(encode_record).collect(),
            ..Default::default()
        }
    }

    fn build_approval_step(&self) -> StepCommitted {
        let note = Action {
            tool: "add_note".into(),
            arguments: format!("{APPROVAL:?}"),
            ..Default::default()
        };
        let payout = Action {
            tool: "pay".into(),
            arguments: r#"{"amount":900}"#.into(),
            business_key: Some(format!("offer-{}", self.id)),
            needs_hold: true,
            ..Default::default()
        };
        let heard = HeardReply {
            text: OFFER.into(),
            heard_word_count: 3,
            word_count_before_turn: if self.has_gap_in_offer { 0 } else { 3 },
            has_gap: self.has_gap_in_offer.then_some(true),
            ..Default::default()
        };
        let labels = [
            ("policy".into(), self.policy.clone()),
            ("claim".into(), self.claim.clone()),
        ]
        .into();
        StepCommitted {
            turn: 1,
            epoch: Epoch::new(1, 2),
            input: StepInput {
                caller_number: self.caller.clone(),
                transcript: APPROVAL.into(),
                heard: vec![heard],
                ..Default::default()
            },
            plan: Plan {
                actions: vec![note, payout],
                labels,
                ..Default::default()
            },
            timing: Some(AttemptTiming {
                started_frame: 95,
                tts_started_frame: Some(103),
                ..Default::default()
            }),
            ..Default::default()
        }
    }
}
