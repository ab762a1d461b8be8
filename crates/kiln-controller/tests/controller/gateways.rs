//! Three gateways, each a real ingest client with at most one source of the same call.

use std::time::Duration;

use kiln_client::{CallCredentials, CallHandle, CallOutcome, ClientEvent, ClientSettings};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::ingest::{SourceKind, SourceRole, Uplink};
use kiln_protocol::node::Role;
use kiln_protocol::record::CloseReason;

use crate::cluster::Cluster;

pub struct Gateway {
    pub client: kiln_client::Client<usize>,
    pub connections: Vec<usize>,
    pub call: Option<CallHandle>,
    /// The carrier sends this gateway a frame every 20 ms.
    pub has_media: bool,
    pub frame_flags: u8,
    pub accepts_invitations: bool,
    /// A controller has asked it to redirect the call through the carrier's API.
    pub has_redirect_request: bool,
    /// The invitations that it has not accepted.
    pub invitations: Vec<kiln_client::Invitation>,
    pub has_move_request: bool,
    pub is_sending_blocked: bool,
    pub is_receiving_blocked: bool,
    blocked_uplinks: Vec<(usize, Uplink)>,
    pub sent_count: u32,
    pub acknowledged_count: u32,
    pub played_count: u32,
    pub owner_number: Option<u32>,
    is_retired: bool,
    /// An invitation had `is_carrier_unheard`.
    pub has_probe_request: bool,
    pub is_speech_interrupted: bool,
    pub duplicate_check_count: u32,
    pub has_end_request: bool,
    pub close_reason: Option<CloseReason>,
    pub outcome: Option<CallOutcome>,
}

impl Gateway {
    pub fn new(seed: u64) -> Self {
        let settings = ClientSettings {
            resume_timeout: Duration::from_secs(600),
            needs_lease: true,
            ..Default::default()
        };
        Self {
            client: kiln_client::Client::new(settings, seed),
            connections: Vec::new(),
            call: None,
            has_media: false,
            frame_flags: 0,
            accepts_invitations: false,
            has_redirect_request: false,
            invitations: Vec::new(),
            has_move_request: false,
            is_sending_blocked: false,
            is_receiving_blocked: false,
            blocked_uplinks: Vec::new(),
            sent_count: 0,
            acknowledged_count: 0,
            played_count: 0,
            owner_number: None,
            is_retired: false,
            has_probe_request: false,
            is_speech_interrupted: false,
            duplicate_check_count: 0,
            has_end_request: false,
            close_reason: None,
            outcome: None,
        }
    }
}

pub struct Harness {
    pub cluster: Cluster,
    pub gateways: [Gateway; 3],
    pub credentials: Option<CallCredentials>,
    pub is_caller_speaking: bool,
    step_count: u32,
}

impl Harness {
    /// Gateway 0 has a call with media and a carrier state.
    pub fn start() -> Self {
        Self::start_call(true)
    }

    pub fn start_call(has_media: bool) -> Self {
        let mut harness = Self {
            cluster: Cluster::start(10),
            gateways: [0, 1, 2].map(Gateway::new),
            credentials: None,
            is_caller_speaking: false,
            step_count: 0,
        };
        (0..3).for_each(|index| harness.connect_gateway(index));
        harness.run_for(100);
        let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
        let call = gateway.client.open_call(now, "+15550100", 0);
        gateway
            .client
            .save_carrier_state(now, call, "dialog".into());
        (gateway.call, gateway.has_media) = (Some(call), has_media);
        harness.run_for(500);
        harness
    }

    pub fn connect_gateway(&mut self, index: usize) {
        for controller_index in 0..2 {
            let connection = self.cluster.connect_named_client(
                controller_index,
                Role::Gateway,
                &index.to_string(),
            );
            // The client sends its own heartbeats.
            self.cluster.clients[connection].is_paused = true;
            let gateway = &mut self.gateways[index];
            gateway
                .client
                .handle_connected(self.cluster.now, connection, 0);
            gateway.connections.push(connection);
        }
    }

    pub fn disconnect_gateway(&mut self, index: usize) {
        let gateway = &mut self.gateways[index];
        gateway.blocked_uplinks.clear();
        for connection in gateway.connections.drain(..) {
            self.cluster.disconnect_client(connection);
            gateway
                .client
                .handle_disconnected(self.cluster.now, connection);
        }
    }

    pub fn attach_source(&mut self, index: usize, kind: SourceKind) {
        let (gateway, credentials) = (&mut self.gateways[index], self.credentials.clone().unwrap());
        gateway.call = Some(
            gateway
                .client
                .attach_source(self.cluster.now, credentials, kind),
        );
    }

    /// Moves the carrier's audio to one gateway.
    pub fn move_media(&mut self, index: usize) {
        for (other_index, gateway) in self.gateways.iter_mut().enumerate() {
            gateway.has_media = other_index == index;
        }
    }

    /// Advances by 4 ms.
    fn run_step(&mut self) {
        self.cluster.advance_time(4);
        self.step_count += 1;
        let now = self.cluster.now;
        // Different in each frame.
        let audio = std::array::from_fn(|index| {
            let sample = match self.is_caller_speaking {
                true => [0x20, 0xA0][index / 20 % 2],
                false => SILENCE[0],
            };
            sample ^ (self.step_count >> (index % 32)) as u8 & 1
        });
        for gateway in &mut self.gateways {
            let client = &mut gateway.client;
            for &connection in gateway
                .connections
                .iter()
                .filter(|_| !gateway.is_receiving_blocked)
            {
                for downlink in self.cluster.clients[connection].downlinks.drain(..) {
                    client.handle_downlink(now, connection, &downlink).unwrap();
                }
            }
            match gateway.call {
                Some(call) if gateway.has_media && self.step_count.is_multiple_of(5) => {
                    client.send_flagged_frame(now, now, call, &audio, gateway.frame_flags, 0);
                    gateway.sent_count += 1;
                }
                Some(call) if gateway.is_retired && !gateway.has_media => {
                    client.end_source(now, call)
                }
                _ => {}
            }
            client.handle_timeout(now);
            while let Some(event) = client.poll_event(now) {
                match event {
                    ClientEvent::Opened { credentials, .. } => self.credentials = Some(credentials),
                    ClientEvent::Invited(invitation) if invitation.is_duplicate_check => {
                        gateway.duplicate_check_count += 1
                    }
                    ClientEvent::Invited(invitation)
                        if gateway.accepts_invitations && gateway.call.is_none() =>
                    {
                        gateway.call = Some(client.accept_invitation(now, &invitation))
                    }
                    ClientEvent::Invited(invitation) => {
                        gateway.has_probe_request |= invitation.is_carrier_unheard;
                        gateway.has_redirect_request |= invitation.is_owner_silent;
                        gateway.invitations.push(invitation);
                    }
                    ClientEvent::MoveRequested { .. } => gateway.has_move_request = true,
                    ClientEvent::StateChanged { state, .. } => {
                        gateway.owner_number = state.owner_number;
                        gateway.is_speech_interrupted = state.is_speech_interrupted();
                        gateway.close_reason = state.close_reason.map(|_| state.close_reason());
                        gateway.is_retired =
                            state.role() == SourceRole::Retired || state.close_reason.is_some();
                    }
                    ClientEvent::Acknowledged { frame_count, .. } => {
                        gateway.acknowledged_count = frame_count
                    }
                    ClientEvent::AgentFrame { .. } => gateway.played_count += 1,
                    ClientEvent::EndRequested { .. } => gateway.has_end_request = true,
                    ClientEvent::Ended { outcome, .. } => {
                        (gateway.call, gateway.outcome) = (None, Some(outcome))
                    }
                    _ => {}
                }
            }
            gateway
                .blocked_uplinks
                .extend(std::iter::from_fn(|| client.poll_uplink(now)));
            if !gateway.is_sending_blocked {
                for (connection, uplink) in gateway.blocked_uplinks.drain(..) {
                    self.cluster.send_uplink(connection, uplink);
                }
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / 4).for_each(|_| self.run_step());
    }

    /// Returns the first gateway after 0 to become the owner, and the time that took.
    #[track_caller]
    pub fn wait_for_new_owner(&mut self) -> (usize, Duration) {
        let start = self.cluster.now;
        loop {
            let elapsed = self.cluster.now - start;
            if let Some(index) = (1..3).find(|index| self.gateways[*index].owner_number.is_some()) {
                return (index, elapsed);
            }
            assert!(
                elapsed < Duration::from_secs(5),
                "the call has no new owner after 5 s"
            );
            self.run_step();
        }
    }

    #[track_caller]
    pub fn assert_all_frames_logged(
        &mut self,
        index: usize,
        expected_outcome: Option<CallOutcome>,
    ) {
        self.gateways[index].has_media = false;
        self.run_for(200);
        let gateway = &self.gateways[index];
        assert!(gateway.sent_count > 0);
        assert_eq!(
            (gateway.acknowledged_count, gateway.outcome),
            (gateway.sent_count, expected_outcome)
        );
    }

    pub fn get_counters<const N: usize>(&self, names: [&str; N]) -> [u64; N] {
        names.map(|name| self.cluster.sum_counter(name))
    }
}
