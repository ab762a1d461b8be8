//! Two controllers, one log group and one worker per stage on a network without delay.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiln_agent::{Agent, Prompts, Reply, StepInput};
use kiln_archive::MemoryArchive;
use kiln_controller::{Controller, Output, Settings};
use kiln_log::{Replay, Replica, ReplicaId};
use kiln_models::{Profile, SimulatedModel};
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::frame::{AgentFrame, CallerFrame, FrameAck, SILENCE, UplinkFrame, parse_packed};
pub use kiln_protocol::ingest::client_control::Kind as Request;
pub use kiln_protocol::ingest::controller_control::Kind as Response;
use kiln_protocol::ingest::{
    Adopt, ClientControl, Downlink, Open, Opened, RefusalReason, Refused, Released, Resume, Uplink,
};
use kiln_protocol::node::{Hello, Member, Role, Service, Stage, WorkerLoad};
use kiln_protocol::worker::{AgentDescription, FromWorker};
use kiln_protocol::{ConnectionId, Message, Timestamp};
use kiln_store::{JournalPair, MemoryDisk};
use kiln_worker::Worker;
use zerocopy::{FromZeros, IntoBytes};

thread_local! {
    /// A worker catches an agent's panic, so the agent cannot fail a test by itself.
    static UNEXPECTED_STEPS: std::cell::RefCell<Vec<StepInput>> = Default::default();
}

/// Transfers a caller who presses "#". Any other step fails the test.
struct SilentAgent;

impl Agent for SilentAgent {
    type State = ();

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello and welcome.")
    }

    fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
        if input.transcript != "#" {
            UNEXPECTED_STEPS.with_borrow_mut(|steps| steps.push(input.clone()));
        }
        Reply::new("One moment.").with_ending(kiln_protocol::dialogue::Ending::Transfer)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Endpoint {
    Controller(usize),
    Replica(usize),
    Worker(usize),
    Client(usize),
}

/// One ingest connection and everything received on it.
pub struct Client {
    connection: ConnectionId,
    controller_index: usize,
    pub is_closed: bool,
    pub is_paused: bool,
    /// Without fences.
    pub responses: Vec<(u32, Response)>,
    pub acks: Vec<FrameAck>,
    pub frames: Vec<AgentFrame>,
    pub adoptions: Vec<Adopt>,
    pub free_call_count: u32,
    pub downlinks: Vec<Downlink>,
}

pub struct Cluster {
    pub now: Timestamp,
    pub controllers: [Controller; 2],
    pub clients: Vec<Client>,
    /// The first this many disks complete no write.
    pub stalled_disk_count: usize,
    replicas: [(Replica, MemoryDisk); 3],
    archive: MemoryArchive,
    workers: [Worker<SimulatedModel>; 4],
    /// Indexed by connection id, which is the same at both ends.
    connections: Vec<[Endpoint; 2]>,
}

fn add_connection(connections: &mut Vec<[Endpoint; 2]>, endpoints: [Endpoint; 2]) -> ConnectionId {
    connections.push(endpoints);
    ConnectionId::new(connections.len() as u32 - 1, 0)
}

pub fn build_resume(call: &Opened, leg: Option<u32>, resume_counter: u32) -> Request {
    Request::Resume(Resume {
        call_id: call.call_id,
        resume_token: call.resume_token.clone(),
        leg,
        resume_counter,
        ..Default::default()
    })
}

pub fn build_refusal(reason: RefusalReason) -> Response {
    Response::Refused(Refused {
        reason: reason.into(),
        ..Default::default()
    })
}

pub fn build_release(is_closed: bool) -> Response {
    Response::Released(Released {
        is_closed,
        ..Default::default()
    })
}

const TOOL_CONNECTION: ConnectionId = ConnectionId::new(u32::MAX, 0);

/// No test runs a tool, so load reports stand in for the worker.
fn report_tool_load(controller: &mut Controller, now: Timestamp) {
    let load = Some(WorkerLoad {
        stage: Stage::Tool.into(),
        slot_count: 1,
        ..Default::default()
    });
    let message = FromWorker {
        load,
        ..Default::default()
    };
    controller.handle_message(
        TOOL_CONNECTION,
        Service::Worker,
        message.encode_to_vec().into(),
        now,
    );
}

pub const NAMED_AGENT: &str = "booking";
const AGENT_CONNECTION: ConnectionId = ConnectionId::new(u32::MAX - 1, 0);

/// The same for the `reasoning` worker of [`NAMED_AGENT`].
fn report_agent_load(controller: &mut Controller, now: Timestamp) {
    let message = FromWorker {
        load: Some(WorkerLoad {
            stage: Stage::Reasoning.into(),
            slot_count: 1,
            ..Default::default()
        }),
        agent: Some(AgentDescription {
            id: AgentId {
                name: NAMED_AGENT.into(),
                version: 0,
            },
            prompts: [("greeting".into(), "Hello.".into())].into(),
            ..Default::default()
        }),
        ..Default::default()
    };
    controller.handle_message(
        AGENT_CONNECTION,
        Service::Worker,
        message.encode_to_vec().into(),
        now,
    );
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let steps = UNEXPECTED_STEPS.take();
        assert!(
            steps.is_empty() || std::thread::panicking(),
            "unexpected steps: {steps:?}"
        );
    }
}

impl Cluster {
    /// Returns a cluster whose controllers are not ready yet.
    pub fn new(rated_call_count: u32) -> Self {
        Self::with_settings(rated_call_count, |_, _| {})
    }

    /// The same with the settings that `configure` makes for the controller at each index.
    pub fn with_settings(rated_call_count: u32, configure: impl Fn(u8, &mut Settings)) -> Self {
        let now = Timestamp::from_millis(1000);
        let mut settings = Settings::default();
        settings.admission.rated_call_count = rated_call_count;
        settings.admission.planned_utilization = 100.0;
        let mut cluster = Self {
            now,
            controllers: [0, 1].map(|index| {
                let mut settings = settings.clone();
                configure(index, &mut settings);
                Controller::new(
                    settings,
                    &Member {
                        name: format!("controller-{index}"),
                        zone: index.into(),
                        ..Default::default()
                    },
                    &SilentAgent.prompts(),
                    [index; 32],
                    now,
                )
            }),
            clients: Vec::new(),
            stalled_disk_count: 0,
            replicas: [0, 1, 2].map(|slot| {
                let disk = MemoryDisk::default();
                let journals = JournalPair::open_in_memory(&disk, |_, _, _| {}).unwrap();
                let id = ReplicaId { group: 0, slot };
                (
                    Replica::new(
                        id,
                        Default::default(),
                        (slot + 1).into(),
                        journals,
                        Replay::default(),
                        now,
                    ),
                    disk,
                )
            }),
            archive: MemoryArchive::default(),
            workers: [
                Stage::Asr,
                Stage::TurnDetector,
                Stage::Reasoning,
                Stage::Tts,
            ]
            .map(|stage| {
                Worker::new(
                    SimulatedModel::new(
                        stage,
                        Arc::new(Profile::reference()),
                        Arc::new(SilentAgent),
                        1,
                    ),
                    stage as u64,
                )
            }),
            connections: Vec::new(),
        };
        cluster.connect_nodes();
        cluster
    }

    pub fn start(rated_call_count: u32) -> Self {
        let mut cluster = Self::new(rated_call_count);
        cluster.wait_until(|cluster| {
            cluster
                .controllers
                .iter()
                .all(|controller| controller.is_ready(cluster.now))
        });
        cluster
    }

    fn connect_nodes(&mut self) {
        let members = [0, 1, 2].map(|zone: u32| Member {
            role: Role::Log.into(),
            zone,
            address: zone.to_string(),
            ..Default::default()
        });
        for (index, controller) in self.controllers.iter_mut().enumerate() {
            controller.set_members(&members);
            let mut dialed = Vec::new();
            controller.dial_log_replicas(self.now, |address| {
                let endpoints = [
                    Endpoint::Controller(index),
                    Endpoint::Replica(address.parse().unwrap()),
                ];
                *dialed.push_mut(add_connection(&mut self.connections, endpoints))
            });
            dialed
                .into_iter()
                .for_each(|connection| controller.handle_connected(connection, self.now));
            let hello = Hello {
                service: Service::Worker.into(),
                ..Default::default()
            };
            for (worker_index, worker) in self.workers.iter_mut().enumerate() {
                let connection = add_connection(
                    &mut self.connections,
                    [Endpoint::Controller(index), Endpoint::Worker(worker_index)],
                );
                controller.handle_accepted(connection, &hello, self.now);
                worker.handle_connected(connection);
            }
            controller.handle_accepted(TOOL_CONNECTION, &hello, self.now);
            report_tool_load(controller, self.now);
        }
        for (slot, (replica, _)) in self.replicas.iter_mut().enumerate() {
            for peer in (0..3).filter(|peer| *peer != slot) {
                replica.handle_peer_connected(
                    add_connection(&mut self.connections, [slot, peer].map(Endpoint::Replica)),
                    peer as u8,
                );
            }
        }
    }

    /// Connects the worker of [`NAMED_AGENT`] to the first controller.
    pub fn connect_agent_worker(&mut self) {
        let hello = Hello {
            service: Service::Worker.into(),
            ..Default::default()
        };
        self.controllers[0].handle_accepted(AGENT_CONNECTION, &hello, self.now);
        report_agent_load(&mut self.controllers[0], self.now);
    }

    pub fn disconnect_agent_worker(&mut self) {
        self.controllers[0].handle_disconnected(AGENT_CONNECTION, Service::Worker, self.now);
    }

    fn deliver_message(&mut self, sender: Endpoint, connection: ConnectionId, payload: Bytes) {
        if let (TOOL_CONNECTION, Endpoint::Controller(index)) = (connection, sender) {
            return report_tool_load(&mut self.controllers[index], self.now);
        } else if connection == AGENT_CONNECTION {
            return report_agent_load(&mut self.controllers[0], self.now);
        }
        let [first, second] = self.connections[connection.index()];
        match if first == sender { second } else { first } {
            Endpoint::Controller(index) => {
                let service = match sender {
                    Endpoint::Client(_) => Service::Ingest,
                    Endpoint::Worker(_) => Service::Worker,
                    _ => Service::Log,
                };
                self.controllers[index].handle_message(connection, service, payload, self.now);
            }
            Endpoint::Replica(index) => self.replicas[index]
                .0
                .handle_message(connection, payload, self.now)
                .unwrap(),
            Endpoint::Worker(index) => self.workers[index].handle_message(
                self.now,
                connection,
                Message::decode(payload).unwrap(),
            ),
            Endpoint::Client(index) => {
                let (client, downlink) =
                    (&mut self.clients[index], Downlink::decode(payload).unwrap());
                client.downlinks.push(downlink.clone());
                let controls = downlink
                    .controls
                    .into_iter()
                    .map(|control| (control.stream, control.kind.unwrap()));
                client
                    .responses
                    .extend(controls.filter(|(_, kind)| !matches!(kind, Response::Fence(_))));
                client
                    .acks
                    .extend(parse_packed::<FrameAck>(&downlink.acks).unwrap());
                client
                    .frames
                    .extend(parse_packed::<AgentFrame>(&downlink.frames).unwrap());
                client.adoptions.extend(downlink.adoptions);
                client.free_call_count = downlink.free_call_count.unwrap();
            }
        }
    }

    fn run_iteration(&mut self) {
        self.now += Duration::from_millis(2);
        let mut messages = Vec::new();
        for (index, controller) in self.controllers.iter_mut().enumerate() {
            controller.handle_timeout(self.now);
            while let Some(output) = controller.poll_output() {
                match output {
                    Output::Send {
                        connection,
                        payload,
                        ..
                    } => messages.push((Endpoint::Controller(index), connection, payload)),
                    Output::Close(connection) => {
                        self.clients
                            .iter_mut()
                            .find(|client| client.connection == connection)
                            .unwrap()
                            .is_closed = true
                    }
                }
            }
        }
        for (index, (replica, disk)) in self.replicas.iter_mut().enumerate() {
            if index >= self.stalled_disk_count && disk.has_pending_write() {
                disk.complete_write();
            }
            while let Some((request_id, request)) = replica.poll_archive_request() {
                replica.handle_archive_response(
                    request_id,
                    self.archive.execute(request).ok(),
                    self.now,
                );
            }
            replica.handle_timeout(self.now).unwrap();
            while let Some((connection, payload)) = replica.poll_transmit() {
                messages.push((Endpoint::Replica(index), connection, payload));
            }
        }
        for (index, worker) in self.workers.iter_mut().enumerate() {
            worker.handle_timeout(self.now);
            while let Some((connection, message)) = worker.poll_transmit() {
                messages.push((
                    Endpoint::Worker(index),
                    connection,
                    message.encode_to_vec().into(),
                ));
            }
        }
        for (sender, connection, payload) in messages {
            self.deliver_message(sender, connection, payload);
        }
        for client in 0..self.clients.len() {
            if !self.clients[client].is_paused {
                self.clients[client].downlinks.clear();
                self.send_uplink(client, Uplink::default());
            }
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(60);
        while !condition(self) {
            assert!(
                self.now < deadline,
                "the condition is still false after 60 s"
            );
            self.run_iteration();
        }
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        self.wait_until(|cluster| cluster.now >= end);
    }

    /// Returns the new client's index.
    pub fn connect_client(&mut self, controller_index: usize, role: Role) -> usize {
        self.connect_named_client(controller_index, role, "")
    }

    pub fn connect_named_client(
        &mut self,
        controller_index: usize,
        role: Role,
        name: &str,
    ) -> usize {
        let client = self.clients.len();
        let connection = add_connection(
            &mut self.connections,
            [
                Endpoint::Controller(controller_index),
                Endpoint::Client(client),
            ],
        );
        let hello = Hello {
            service: Service::Ingest.into(),
            role: role.into(),
            name: name.to_owned(),
            ..Default::default()
        };
        self.controllers[controller_index].handle_accepted(connection, &hello, self.now);
        self.clients.push(Client {
            connection,
            controller_index,
            is_closed: false,
            is_paused: false,
            responses: Vec::new(),
            acks: Vec::new(),
            frames: Vec::new(),
            adoptions: Vec::new(),
            free_call_count: 0,
            downlinks: Vec::new(),
        });
        client
    }

    pub fn disconnect_client(&mut self, client: usize) {
        let client = &self.clients[client];
        self.controllers[client.controller_index].handle_disconnected(
            client.connection,
            Service::Ingest,
            self.now,
        );
    }

    pub fn send_payload(&mut self, client: usize, payload: Bytes) {
        self.deliver_message(
            Endpoint::Client(client),
            self.clients[client].connection,
            payload,
        );
    }

    pub fn send_uplink(&mut self, client: usize, uplink: Uplink) {
        self.send_payload(
            client,
            Uplink {
                clock_us: self.now.as_micros(),
                ..uplink
            }
            .encode_to_vec()
            .into(),
        );
    }

    pub fn send_request(&mut self, client: usize, stream: u32, request: Request) {
        self.send_uplink(
            client,
            Uplink {
                controls: vec![ClientControl {
                    stream,
                    kind: Some(request),
                }],
                ..Default::default()
            },
        );
    }

    /// Sends one uplink with a silent frame for each `(stream, leg, sequence)`.
    pub fn send_frames(
        &mut self,
        client: usize,
        frames: impl IntoIterator<Item = (u32, u16, u32)>,
    ) {
        let build_frame = |(stream, leg, sequence)| UplinkFrame {
            stream,
            frame: CallerFrame {
                sequence,
                leg,
                audio: SILENCE,
                ..CallerFrame::new_zeroed()
            },
        };
        let frames: Vec<_> = frames.into_iter().map(build_frame).collect();
        self.send_uplink(
            client,
            Uplink {
                frames: Bytes::copy_from_slice(frames.as_bytes()),
                ..Default::default()
            },
        );
    }

    #[track_caller]
    pub fn receive_response(&mut self, client: usize, stream: u32) -> Response {
        let find_position = |cluster: &Self| {
            cluster.clients[client]
                .responses
                .iter()
                .position(|(other, _)| *other == stream)
        };
        self.wait_until(|cluster| find_position(cluster).is_some());
        let position = find_position(self).unwrap();
        self.clients[client].responses.remove(position).1
    }

    #[track_caller]
    pub fn run_request(&mut self, client: usize, stream: u32, request: Request) -> Response {
        self.send_request(client, stream, request);
        self.receive_response(client, stream)
    }

    #[track_caller]
    pub fn open_call(&mut self, client: usize, stream: u32) -> Opened {
        match self.run_request(client, stream, Request::Open(Open::default())) {
            Response::Opened(opened) => opened,
            other => panic!("expected Opened, received {other:?}"),
        }
    }

    pub fn get_acknowledged_count(&self, client: usize, stream: u32) -> u32 {
        self.clients[client]
            .acks
            .iter()
            .rfind(|ack| ack.stream == stream)
            .map_or(0, |ack| ack.next_sequence)
    }

    pub fn sum_counter(&self, name: &str) -> u64 {
        self.controllers
            .iter()
            .map(|controller| controller.build_status(self.now).counters[name])
            .sum()
    }
}
