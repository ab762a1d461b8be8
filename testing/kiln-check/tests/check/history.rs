//! A small, correct history of one call that ends in a payout, as editable data.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use kiln_check::{
    AnonymousRequests, CallObservation, FaultHistory, Findings, GatewayFaultKind, LoggedCall,
    PacketTransit, Report, Transport, Violations, WordKind,
};
use kiln_claims::api::{
    Claim, Cover, LedgerEntry, LedgerEvent, Offer, Operation, Payment, Request, Response,
};
use kiln_models::script::{AgentWordFrame, ScriptEncoder, ScriptFrame};
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus, Plan, StepInput};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{ActionReleased, CallClosed, EpochRaised, Record, StepCommitted, Word};
use kiln_protocol::{Audio, CallId, Epoch, Timestamp, hash_transcript};
use serde_json::json;

const CALL_ID: CallId = CallId::new(1_800_000_000_000, 0, 1);
const CALLER_NUMBER: &str = "+441632960001";
/// The call of another shard, which commits no action.
pub const OTHER_CALL_ID: CallId = CallId::new(1_800_000_000_005, 0, 9);
const OTHER_CALLER_NUMBER: &str = "+441632960002";
pub const FRAME_COUNT: u32 = 1000;
pub const WORD_FRAMES: u32 = 10;
pub const OFFER_FRAME: u32 = 100;
pub const APPROVAL_FRAME: u32 = 300;
pub const CONFIRMATION_FRAME: u32 = 600;
/// The gateway's clock minus the caller's.
const GATEWAY_CLOCK_OFFSET_US: u64 = 7_000_000_000;

pub struct AgentFrame {
    pub arrived_at: Timestamp,
    /// How long before `arrived_at` the frame can have arrived.
    pub uncertainty: Duration,
    pub transit: PacketTransit,
    pub content: AgentWordFrame,
    pub envelope: (Epoch, u32),
}

pub struct History {
    transport: Transport,
    pub sent_frames: Vec<Option<Audio>>,
    pub acknowledged_count: u32,
    pub unconfirmed_count: u32,
    /// Text, first frame and kind.
    pub spoken_words: Vec<(&'static str, u32, WordKind)>,
    /// Key and frame.
    pub key_presses: Vec<(u8, u32)>,
    /// The first frame that is sent to gateway 1 instead of gateway 0.
    pub gateway_change_frame: Option<u32>,
    pub approval_frame: Option<u32>,
    pub withdrawal_frame: Option<u32>,
    /// Makes further changes to the observation, before its frames are recorded.
    pub prepare_observation: fn(&mut CallObservation),
    pub agent_frames: Vec<AgentFrame>,
    /// The index in `agent_frames` of a frame that follows a lost packet.
    pub packet_loss_index: Option<usize>,
    pub logged_frames: Vec<CallerFrame>,
    pub records: Vec<Record>,
    pub ledger: Vec<LedgerEntry>,
    pub faults: FaultHistory,
    /// The time from the client's fence to an agent frame's arrival.
    pub downlink_delay: Duration,
    /// A caller frame, and how long after its time it can have been delivered.
    pub delivery_uncertainty: Option<(u32, Duration)>,
}

pub fn get_frame_time(frame: u32) -> Timestamp {
    Timestamp::from_millis(1000 + 20 * u64::from(frame))
}

pub fn get_gateway_address(index: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 5060 + index).into()
}

impl History {
    pub fn new(transport: Transport) -> Self {
        let mut history = Self {
            transport,
            sent_frames: Vec::new(),
            acknowledged_count: FRAME_COUNT,
            unconfirmed_count: 0,
            spoken_words: Vec::new(),
            key_presses: Vec::new(),
            gateway_change_frame: None,
            approval_frame: Some(APPROVAL_FRAME),
            withdrawal_frame: None,
            prepare_observation: |_| {},
            agent_frames: Vec::new(),
            packet_loss_index: None,
            logged_frames: Vec::new(),
            records: Vec::new(),
            ledger: Vec::new(),
            faults: FaultHistory::default(),
            downlink_delay: Duration::ZERO,
            delivery_uncertainty: None,
        };
        let mut encoder = ScriptEncoder::new(1);
        for sequence in 0..FRAME_COUNT {
            let audio = encoder.encode_frame(&ScriptFrame::Silence);
            history.sent_frames.push(Some(audio));
            history.logged_frames.push(CallerFrame {
                sequence,
                leg: 0,
                flags: 0,
                keypad: 0,
                client_clock_us: history.get_client_clock(sequence),
                played_epoch: Epoch::default(),
                played_frame_count: 0,
                audio,
            });
        }
        let offer = Offer {
            offer_id: "offer-1".into(),
            amount: 2400,
        };
        let claim = Claim {
            claim_id: "claim-1".into(),
            policy_number: "4155501234".into(),
            cover: Cover {
                cover_limit: 50_000,
                excess: 100,
            },
            offer: Some(offer.clone()),
            ..Default::default()
        };
        let lookup = Action {
            tool: Operation::LookUpClaim.tool_name().into(),
            arguments: "{}".into(),
            ..Default::default()
        };
        history.add_turn(
            1,
            (20, "the payout please"),
            (OFFER_FRAME, "Our offer is 2400 pounds. Do you approve?"),
            lookup,
            json!(claim),
        );
        let payout = Action {
            tool: Operation::PayOffer.tool_name().into(),
            arguments: json!(offer).to_string(),
            business_key: Some(offer.offer_id.clone()),
            needs_hold: true,
            ..Default::default()
        };
        let payment = Payment {
            offer_id: offer.offer_id,
            amount: offer.amount,
            reference: kiln_claims::api::PaymentReference::Number(7),
        };
        let confirmation = "Your 2400 pounds has been paid, and the reference is 7.";
        history.add_turn(
            2,
            (APPROVAL_FRAME, "yes"),
            (CONFIRMATION_FRAME, confirmation),
            payout,
            json!(payment),
        );
        history.add_record(FRAME_COUNT, Kind::CallClosed(CallClosed::default()));
        history
    }

    /// Adds the caller's words, their commit, an action with its `response`, and the reply.
    fn add_turn(
        &mut self,
        turn: u32,
        (first_frame, transcript): (u32, &'static str),
        (reply_frame, reply): (u32, &str),
        action: Action,
        response: serde_json::Value,
    ) {
        let (epoch, id) = (
            Epoch::new(1, turn),
            ActionId {
                turn,
                step: 0,
                index: 0,
            },
        );
        let mut words = Vec::new();
        for (first_frame, text) in (first_frame..)
            .step_by(WORD_FRAMES as usize)
            .zip(transcript.split(' '))
        {
            self.spoken_words
                .push((text, first_frame, WordKind::Speech));
            words.push(Word {
                text: text.into(),
                first_frame,
                end_frame: first_frame + WORD_FRAMES,
                ..Default::default()
            });
        }
        self.ledger.push(LedgerEntry {
            request: Request {
                operation: Operation::from_tool_name(&action.tool).unwrap(),
                idempotency_key: action.build_idempotency_key(CALL_ID, id),
                call_id: CALL_ID.to_string(),
                body: action.arguments.clone(),
            },
            caller_number: CALLER_NUMBER.into(),
            event: LedgerEvent::Applied(Response {
                status: 200,
                body: response.to_string(),
            }),
        });
        let needs_hold = action.needs_hold;
        let step = StepCommitted {
            turn,
            epoch,
            words,
            input: StepInput {
                transcript: transcript.into(),
                ..Default::default()
            },
            reply: reply.into(),
            plan: Plan {
                actions: vec![action],
                ..Default::default()
            },
            ..Default::default()
        };
        self.add_record(
            first_frame,
            Kind::EpochRaised(EpochRaised {
                epoch,
                ..Default::default()
            }),
        );
        self.add_record(first_frame + 50, Kind::StepCommitted(step));
        if needs_hold {
            self.add_record(
                reply_frame,
                Kind::ActionReleased(ActionReleased {
                    id,
                    ..Default::default()
                }),
            );
        }
        self.add_record(
            reply_frame,
            Kind::ActionFinished(ActionResult {
                id,
                status: ActionStatus::Succeeded.into(),
                ..Default::default()
            }),
        );
        self.play_text(reply_frame, reply, turn, Some(transcript));
    }

    /// Plays `text` in the epoch of `turn`: a reply to `transcript`, or else a fixed prompt.
    pub fn play_text(&mut self, first_frame: u32, text: &str, turn: u32, transcript: Option<&str>) {
        let epoch = Epoch::new(1, turn);
        for (word_index, text) in (0..).zip(text.split(' ')) {
            for position in 0..WORD_FRAMES {
                let frame_index = u32::from(word_index) * WORD_FRAMES + position;
                let content = AgentWordFrame {
                    text: text.into(),
                    word_index,
                    position: position as u8,
                    frame_count: WORD_FRAMES as u8,
                    frame_index,
                    turn,
                    term: epoch.term,
                    attempt: epoch.attempt,
                    transcript_hash: hash_transcript(transcript.unwrap_or_default()).into(),
                    is_fixed_prompt: transcript.is_none(),
                    ..Default::default()
                };
                self.agent_frames.push(AgentFrame {
                    arrived_at: get_frame_time(first_frame + frame_index),
                    uncertainty: Duration::ZERO,
                    transit: PacketTransit::default(),
                    content,
                    envelope: (epoch, frame_index),
                });
            }
        }
    }

    pub fn add_record(&mut self, frame_count: u32, kind: Kind) {
        self.records.push(Record {
            frame_count,
            client_clock_us: self.get_client_clock(frame_count),
            kind: Some(kind),
            ..Default::default()
        });
    }

    pub fn add_gateway_fault(
        &mut self,
        gateway_index: u16,
        frames: std::ops::Range<u32>,
        kind: GatewayFaultKind,
    ) {
        let period = get_frame_time(frames.start)..get_frame_time(frames.end);
        self.faults
            .record_gateway_fault(get_gateway_address(gateway_index), period, kind);
    }

    pub fn lose_frames(&mut self, frames: std::ops::Range<u32>) {
        for index in frames.map(|frame| frame as usize) {
            (self.sent_frames[index], self.logged_frames[index].flags) = (None, CallerFrame::LOST);
        }
    }

    pub fn get_client_clock(&self, frame: u32) -> u64 {
        get_frame_time(frame).as_micros()
            + if self.transport == Transport::Carrier {
                GATEWAY_CLOCK_OFFSET_US
            } else {
                0
            }
    }

    pub fn get_step(&mut self, turn: u32) -> &mut StepCommitted {
        self.records
            .iter_mut()
            .find_map(|record| match &mut record.kind {
                Some(Kind::StepCommitted(step)) if step.turn == turn => Some(step),
                _ => None,
            })
            .unwrap()
    }

    pub fn build_report(self) -> Report {
        let (findings, ledger) = self.build_findings();
        let report = findings.clone().check_ledger(&ledger);

        // The verdict must not change if another shard joins, and each reads only its own entries.
        let mut other_findings = Findings::default();
        let other_call = CallObservation::new(
            Transport::Ingest,
            OTHER_CALLER_NUMBER,
            Some(OTHER_CALL_ID),
            get_frame_time(0),
        );
        other_findings.check_call(&other_call, None, &FaultHistory::default());
        for (key, count) in check_shards([findings, other_findings], &ledger).counts {
            // Both shards report a request with the call of one and the caller of the other.
            let expected_count = report.violations.counts[&key];
            assert!(
                (expected_count..=2 * expected_count).contains(&count),
                "{key}: {count}"
            );
        }
        report
    }

    pub fn build_findings(mut self) -> (Findings, Vec<LedgerEntry>) {
        let is_ingest = self.transport == Transport::Ingest;
        let mut observation = CallObservation::new(
            self.transport,
            CALLER_NUMBER,
            is_ingest.then_some(CALL_ID),
            get_frame_time(0),
        );
        (self.prepare_observation)(&mut observation);
        for (key, frame) in self.key_presses {
            observation.record_key_press(key, frame);
        }
        observation.record_gateway(get_gateway_address(0));
        for (index, audio) in (0..).zip(&self.sent_frames) {
            if self.gateway_change_frame == Some(index) {
                observation.record_gateway(get_gateway_address(1));
            }
            observation.record_caller_frame(get_frame_time(index), audio.as_ref());
        }
        observation.record_acknowledged(self.acknowledged_count);
        observation.record_unconfirmed_frames(self.unconfirmed_count);
        self.spoken_words
            .sort_by_key(|(_, first_frame, _)| *first_frame);
        for (text, first_frame, kind) in self.spoken_words {
            observation.record_word(text.into(), first_frame, WORD_FRAMES, kind);
        }
        if let Some(frame) = self.approval_frame {
            observation.record_approval(frame);
            observation.record_approval_end(frame + WORD_FRAMES);
        }
        self.withdrawal_frame
            .into_iter()
            .for_each(|frame| observation.record_withdrawal(frame));
        if let Some((frame, uncertainty)) = self.delivery_uncertainty {
            observation.record_delivery_uncertainty(frame, uncertainty);
        }
        for (index, frame) in self.agent_frames.iter().enumerate() {
            observation.record_agent_packet_loss((self.packet_loss_index == Some(index)).into());
            observation.record_arrival_uncertainty(frame.arrived_at, frame.uncertainty);
            observation.record_packet_transit(frame.arrived_at, frame.transit);
            observation.record_agent_frame(
                frame.arrived_at,
                &frame.content,
                is_ingest.then_some(frame.envelope),
            );
        }
        for logged in &mut self.logged_frames {
            let time = get_frame_time(logged.sequence) + self.downlink_delay;
            if let Some(played) = self
                .agent_frames
                .iter()
                .rfind(|frame| frame.arrived_at < time)
            {
                logged.played_epoch = played.envelope.0;
                logged.played_frame_count = played.envelope.1 + 1;
            }
        }
        let mut log = LoggedCall {
            call_id: CALL_ID,
            records: self.records,
            ..Default::default()
        };
        log.frames.append_frames(&self.logged_frames);

        let mut call_findings = Findings::default();
        call_findings.check_call(&observation, Some(&log), &self.faults);
        // The path that findings take between generator machines.
        let mut findings = Findings::default();
        findings.merge(serde_json::from_value(json!(call_findings)).unwrap());
        (findings, self.ledger)
    }
}

fn check_shards(shards: [Findings; 2], ledger: &[LedgerEntry]) -> Violations {
    let (mut violations, mut anonymous_requests) =
        (Violations::default(), AnonymousRequests::default());
    for findings in shards {
        let filter = findings.build_ledger_filter();
        let mut entries = ledger.to_vec();
        entries.retain(|entry| {
            filter.call_ids.contains(&entry.request.call_id)
                || filter.caller_numbers.contains(&entry.caller_number)
        });
        let (report, requests) = findings.check_shard_ledger(&entries);
        anonymous_requests.merge(requests);
        for (key, count) in report.violations.counts {
            *violations.counts.entry(key).or_default() += count;
        }
    }
    anonymous_requests.report_unmatched(&mut violations);
    violations
}
