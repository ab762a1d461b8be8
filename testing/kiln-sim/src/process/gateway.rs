//! A gateway's ingest client. The gateways compete for the legs of one silent carrier call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiln_client::{CallCredentials, CallHandle, CallOutcome, Client, ClientEvent, ClientSettings};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{CallId, ConnectionId, FRAME_DURATION, Timestamp};
use rand::Rng;

use super::ingest::IngestConnections;
use super::{Context, Process};
use crate::environment::Environment;
use crate::network::Input;

/// The carrier's call continues for this long after the last fault.
const CARRIER_QUIET_PERIOD: Duration = Duration::from_secs(6);

/// The carrier's side of the call, which all gateways share.
#[derive(Default)]
pub(crate) struct Carrier {
    has_call: bool,
    credentials: Option<CallCredentials>,
    /// The audio goes to the leg with this `carrier_sequence`.
    sequence: u32,
    /// The `carrier_sequence` of the latest request, which may still be in flight.
    last_request_sequence: u32,
    /// The calls that the agent has ended.
    ended_calls: BTreeSet<CallId>,
    /// The `carrier_sequence` of each leg that has an acknowledged frame, by leg number.
    logged_legs: BTreeMap<Option<CallId>, BTreeMap<u16, u32>>,
}

impl Carrier {
    fn allocate_sequence(&mut self) -> u32 {
        self.last_request_sequence += 1;
        self.last_request_sequence
    }

    /// Returns false if the carrier has already accepted a later request.
    fn move_audio(&mut self, carrier_sequence: u32) -> bool {
        self.sequence = self.sequence.max(carrier_sequence);
        self.sequence == carrier_sequence
    }
}

/// Starts a re-INVITE, of which one in four is retransmitted or slow.
fn start_reinvite(now: Timestamp, environment: &mut Environment) -> (u32, LegKind) {
    let max_delay_us = if environment.rng.random_bool(0.25) {
        1_500_000
    } else {
        30_000
    };
    let carrier_sequence = environment.carrier.allocate_sequence();
    let arrives_at = now + environment.draw_delay(0..max_delay_us);
    (
        carrier_sequence,
        LegKind::Reinvite {
            carrier_sequence,
            arrives_at,
        },
    )
}

#[derive(Clone, Copy, PartialEq)]
enum LegKind {
    /// The carrier's audio has moved to this leg.
    Media { carrier_sequence: u32 },
    /// A handover or a granted adoption has asked the carrier to move.
    Reinvite {
        carrier_sequence: u32,
        arrives_at: Timestamp,
    },
    /// An adoption, which sends a re-INVITE if it is granted.
    Adoption,
    /// A redirect that the carrier has given up, so it never gets audio.
    AbandonedRedirect { cancel_at: Timestamp },
}

struct Leg {
    kind: LegKind,
    /// Absent until a new call is admitted.
    call_id: Option<CallId>,
    number: u16,
    sent_count: u32,
    acknowledged_count: u32,
    /// The true time of the last acknowledgement, or of the leg's creation.
    progressed_at: Timestamp,
}

pub(super) struct GatewayProcess {
    client: Client<ConnectionId>,
    connections: IngestConnections,
    legs: BTreeMap<CallHandle, Leg>,
    next_frame_at: Timestamp,
    next_claim_at: Timestamp,
}

impl GatewayProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        let settings = ClientSettings {
            resume_timeout: Duration::from_secs(60),
            ..Default::default()
        };
        Self {
            client: Client::new(settings, context.environment.rng.random()),
            connections: IngestConnections::new(),
            legs: BTreeMap::new(),
            next_frame_at: context.now,
            next_claim_at: context.now,
        }
    }

    fn start_random_leg(&mut self, context: &mut Context) {
        let (now, environment) = (context.now, &mut *context.environment);
        let cancel_at = now + environment.draw_delay(1000..3_000_000);
        let carrier = &mut environment.carrier;
        let call_id = carrier
            .credentials
            .as_ref()
            .map(|credentials| credentials.call_id);
        let (handle, kind) = match (
            carrier.credentials.clone(),
            environment.rng.random_range(0..3),
        ) {
            (None, _) if std::mem::replace(&mut carrier.has_call, true) => return,
            (None, _) => {
                let carrier_sequence = carrier.allocate_sequence();
                carrier.move_audio(carrier_sequence);
                (
                    self.client.open_call(now, "+15550100", 0),
                    LegKind::Media { carrier_sequence },
                )
            }
            (Some(credentials), 0) => (
                self.client.adopt_call(now, credentials),
                LegKind::AbandonedRedirect { cancel_at },
            ),
            (Some(credentials), choice) => {
                let handle = self.client.prepare_adoption(now, credentials);
                if choice == 1 {
                    self.client.claim_leg(now, handle, 0);
                    (handle, LegKind::Adoption)
                } else {
                    (handle, start_reinvite(now, environment).1)
                }
            }
        };
        let leg = Leg {
            kind,
            call_id,
            number: 0,
            sent_count: 0,
            acknowledged_count: 0,
            progressed_at: environment.true_time,
        };
        self.legs.insert(handle, leg);
    }

    fn advance_legs(&mut self, context: &mut Context, is_ending: bool) {
        let (now, carrier) = (context.now, &mut context.environment.carrier);
        for (&handle, leg) in &mut self.legs {
            match leg.kind {
                LegKind::Reinvite { arrives_at, .. } if now < arrives_at => {}
                LegKind::Reinvite {
                    carrier_sequence, ..
                } => {
                    if carrier.move_audio(carrier_sequence) {
                        leg.kind = LegKind::Media { carrier_sequence };
                        self.client.claim_leg(now, handle, carrier_sequence);
                    } else {
                        self.client.abandon_call(handle);
                    }
                }
                // The caller's hang-up reaches only the leg that has her audio.
                LegKind::Media { carrier_sequence }
                    if is_ending && carrier_sequence == carrier.sequence =>
                {
                    self.client
                        .close_call(now, handle, CloseReason::CallerHungUp)
                }
                _ if is_ending && leg.acknowledged_count == leg.sent_count => {
                    self.client.abandon_call(handle)
                }
                LegKind::AbandonedRedirect { cancel_at } if now >= cancel_at => {
                    self.client.abandon_call(handle)
                }
                LegKind::Media { carrier_sequence } if carrier_sequence == carrier.sequence => {
                    self.client.send_frame(now, handle, &SILENCE);
                    leg.sent_count += 1;
                }
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, context: &mut Context, event: ClientEvent) {
        let Some(leg) = event.call().and_then(|handle| self.legs.get_mut(&handle)) else {
            return;
        };
        let (now, environment) = (context.now, &mut *context.environment);
        let carrier = &mut environment.carrier;
        let has_media = leg.kind
            == LegKind::Media {
                carrier_sequence: carrier.sequence,
            };
        let unacknowledged_count = leg.sent_count - leg.acknowledged_count;
        match event {
            ClientEvent::Opened { credentials, .. } => {
                leg.call_id = Some(credentials.call_id);
                carrier.credentials = Some(credentials);
            }
            ClientEvent::Adopted {
                call, leg: number, ..
            } => {
                leg.number = number;
                environment.outcome.coverage.add_count("legs.granted", 1);
                if leg.kind == LegKind::Adoption {
                    let (carrier_sequence, kind) = start_reinvite(now, environment);
                    leg.kind = kind;
                    self.client.claim_leg(now, call, carrier_sequence);
                }
            }
            ClientEvent::Acknowledged { frame_count, .. } => {
                if let (0, LegKind::Media { carrier_sequence }) = (leg.acknowledged_count, leg.kind)
                {
                    let sequences = carrier.logged_legs.entry(leg.call_id).or_default();
                    sequences.insert(leg.number, carrier_sequence);
                    if !sequences.values().is_sorted() {
                        let evidence = format!("the carrier sequences by leg are {sequences:?}");
                        environment.outcome.add_failure("leg_disorder", evidence);
                    }
                }
                (leg.acknowledged_count, leg.progressed_at) = (frame_count, environment.true_time);
            }
            ClientEvent::LegRequested { .. } if unacknowledged_count > 0 => {
                environment
                    .outcome
                    .coverage
                    .add_count("legs.claims_during_flush", 1);
            }
            ClientEvent::LegRequested { call } if !has_media => self.client.abandon_call(call),
            ClientEvent::EndRequested { call, reason } => {
                carrier.ended_calls.extend(leg.call_id);
                self.client.close_call(now, call, reason);
            }
            ClientEvent::Ended { call, outcome } => {
                if has_media {
                    (carrier.has_call, carrier.credentials) = (false, None);
                }
                // A refused call has no promise, and frames may cross the agent's hang-up.
                let is_exempt = leg.call_id.is_none_or(|call_id| {
                    outcome == CallOutcome::Closed && carrier.ended_calls.contains(&call_id)
                });
                if unacknowledged_count > 0 && !is_exempt {
                    check_lost_frames(context, leg, outcome);
                }
                self.legs.remove(&call);
            }
            _ => {}
        }
    }
}

/// Fails the simulation unless a fault of this gateway explains the loss of `leg`'s last frames.
fn check_lost_frames(context: &mut Context, leg: &Leg, outcome: CallOutcome) {
    /// The longest time that connections need to recover from a fault.
    const RECOVERY_DURATION: Duration = Duration::from_secs(2);
    let environment = &mut *context.environment;
    if environment.may_have_failed_since(context.node, leg.progressed_at - RECOVERY_DURATION) {
        environment
            .outcome
            .coverage
            .add_count("legs.superseded_in_fault", 1);
    } else {
        let evidence = format!(
            "{} at {:?}: frames {}..{} were not acknowledged when the leg ended as {outcome:?}",
            context.node,
            environment.get_elapsed_time(),
            leg.acknowledged_count,
            leg.sent_count
        );
        environment.outcome.add_failure("leg_superseded", evidence);
    }
}

impl Process for GatewayProcess {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.connections
            .handle_input(context, &mut self.client, input);
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        let (now, scenario) = (context.now, context.environment.scenario);
        if !scenario.has_carrier_call {
            return Some(now + Duration::from_secs(60));
        }
        let is_ending =
            context.environment.get_elapsed_time() > scenario.fault_period + CARRIER_QUIET_PERIOD;
        if now >= self.next_claim_at && !is_ending {
            self.next_claim_at = now + context.environment.draw_delay(1000..3_000_000);
            self.start_random_leg(context);
        }
        self.client.handle_timeout(now);
        while let Some(event) = self.client.poll_event(now) {
            self.handle_event(context, event);
        }
        if now >= self.next_frame_at {
            self.next_frame_at = now + FRAME_DURATION;
            self.advance_legs(context, is_ending);
        }
        Some(
            self.connections
                .flush_uplinks(context, &mut self.client)
                .min(self.next_frame_at),
        )
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        (!self.legs.is_empty()).then(|| "legs are not released".to_owned())
    }
}
