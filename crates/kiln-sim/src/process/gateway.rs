//! A gateway's ingest client. The gateways compete for the legs of one silent carrier call.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_client::{CallCredentials, CallHandle, CallOutcome, Client, ClientEvent, ClientSettings};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{ConnectionId, FRAME_DURATION, Timestamp};
use rand::Rng;

use super::ingest::IngestConnections;
use super::{Context, Process};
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
}

impl Carrier {
    fn move_audio(&mut self) -> u32 {
        self.sequence += 1;
        self.sequence
    }
}

#[derive(Clone, Copy, PartialEq)]
enum LegKind {
    /// The carrier's audio has moved to this leg.
    Media { carrier_sequence: u32 },
    /// An adoption, which moves the audio if it is granted.
    Adoption,
    /// A redirect that the carrier has given up, so it never gets audio.
    AbandonedRedirect { cancel_at: Timestamp },
}

struct Leg {
    kind: LegKind,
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
        let (handle, kind) = match (
            carrier.credentials.clone(),
            environment.rng.random_range(0..3),
        ) {
            (None, _) if std::mem::replace(&mut carrier.has_call, true) => return,
            (None, _) => (
                self.client.open_call(now, "+15550100", 0),
                LegKind::Media {
                    carrier_sequence: carrier.move_audio(),
                },
            ),
            (Some(credentials), 0) => (
                self.client.adopt_call(now, credentials),
                LegKind::AbandonedRedirect { cancel_at },
            ),
            (Some(credentials), choice) => {
                let handle = self.client.prepare_adoption(now, credentials);
                let (carrier_sequence, kind) = if choice == 1 {
                    (0, LegKind::Adoption)
                } else {
                    let carrier_sequence = carrier.move_audio();
                    (carrier_sequence, LegKind::Media { carrier_sequence })
                };
                self.client.claim_leg(now, handle, carrier_sequence);
                (handle, kind)
            }
        };
        let leg = Leg {
            kind,
            sent_count: 0,
            acknowledged_count: 0,
            progressed_at: environment.true_time,
        };
        self.legs.insert(handle, leg);
    }

    fn advance_legs(&mut self, context: &Context, is_ending: bool) {
        let (now, carrier_sequence) = (context.now, context.environment.carrier.sequence);
        for (&handle, leg) in &mut self.legs {
            match leg.kind {
                _ if is_ending => self
                    .client
                    .close_call(now, handle, CloseReason::CallerHungUp),
                LegKind::AbandonedRedirect { cancel_at } if now >= cancel_at => {
                    self.client.abandon_call(handle)
                }
                kind if kind == (LegKind::Media { carrier_sequence }) => {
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
            ClientEvent::Opened { credentials, .. } => carrier.credentials = Some(credentials),
            ClientEvent::Adopted { call, .. } => {
                environment.outcome.coverage.add_count("legs.granted", 1);
                if leg.kind == LegKind::Adoption {
                    let carrier_sequence = carrier.move_audio();
                    leg.kind = LegKind::Media { carrier_sequence };
                    self.client.claim_leg(now, call, carrier_sequence);
                }
            }
            ClientEvent::Acknowledged { frame_count, .. } => {
                (leg.acknowledged_count, leg.progressed_at) = (frame_count, environment.true_time);
            }
            ClientEvent::LegRequested { .. } if unacknowledged_count > 0 => {
                environment
                    .outcome
                    .coverage
                    .add_count("legs.claims_during_flush", 1);
            }
            ClientEvent::LegRequested { call } if !has_media => self.client.abandon_call(call),
            ClientEvent::EndRequested { call, reason } => self.client.close_call(now, call, reason),
            ClientEvent::Ended { call, outcome } => {
                if has_media {
                    (carrier.has_call, carrier.credentials) = (false, None);
                }
                if outcome == CallOutcome::Superseded && unacknowledged_count > 0 {
                    check_superseded_leg(context, leg);
                }
                self.legs.remove(&call);
            }
            _ => {}
        }
    }
}

/// Fails the simulation unless a fault of this gateway explains the loss of `leg`'s last frames.
fn check_superseded_leg(context: &mut Context, leg: &Leg) {
    /// The longest time that connections need to recover from a fault.
    const RECOVERY_DURATION: Duration = Duration::from_secs(2);
    let environment = &mut *context.environment;
    if environment.has_had_fault_since(context.node, leg.progressed_at - RECOVERY_DURATION) {
        environment
            .outcome
            .coverage
            .add_count("legs.superseded_in_fault", 1);
    } else {
        let evidence = format!(
            "{} at {:?}: frames {}..{} were not acknowledged",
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
