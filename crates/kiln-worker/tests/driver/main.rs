//! A tool worker and a stand-in controller on loopback sockets.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use kiln_agent::Toolbox;
use kiln_net::{ClusterAccess, Event, Node, NodeHandle, NodeOptions, read_clock};
use kiln_protocol::node::{Member, Role, Stage};
use kiln_protocol::worker::{FromWorker, Request, ToWorker, ToolRequest, request, response};
use kiln_protocol::{ConnectionId, Message};
use kiln_worker::{JobEvent, JobId, Model, Settings, ToolModel};

struct Pair {
    controller: Node,
    worker: NodeHandle,
    worker_thread: JoinHandle<std::io::Result<()>>,
}

impl Pair {
    fn start() -> Self {
        let controller = Node::start(NodeOptions {
            member: Member {
                name: "controller-0".into(),
                role: Role::Controller.into(),
                ..Default::default()
            },
            listen: Some("127.0.0.1:0".parse().unwrap()),
            ..Default::default()
        })
        .unwrap();
        let cluster = ClusterAccess {
            seeds: vec![controller.member().clone()],
            ..Default::default()
        };
        let mut options = NodeOptions::for_client("tool-0", 0, cluster);
        options.member.set_role(Role::Worker);
        let node = Node::start(options).unwrap();
        let worker = node.handle();
        let model = ToolModel::new(Toolbox::default(), node.handle()).unwrap();
        let worker_thread =
            thread::spawn(move || kiln_worker::run(Settings::default(), node, model));
        Self {
            controller,
            worker,
            worker_thread,
        }
    }

    fn receive_message(&mut self) -> (ConnectionId, FromWorker) {
        let deadline = read_clock() + Duration::from_secs(30);
        loop {
            while let Some(event) = self.controller.next_event() {
                if let Event::Message {
                    connection,
                    payload,
                    ..
                } = event
                {
                    return (connection, FromWorker::decode(payload).unwrap());
                }
            }
            assert!(read_clock() < deadline, "timed out waiting for the worker");
            self.controller.poll(deadline).unwrap();
        }
    }

    fn drain_worker(mut self) {
        self.worker.request_drain();
        assert!(self.receive_message().1.load.unwrap().is_draining);
        self.worker_thread.join().unwrap().unwrap();
    }
}

#[test]
fn worker_registers_answers_a_request_and_drains() {
    let mut pair = Pair::start();
    let (connection, greeting) = pair.receive_message();
    let load = greeting.load.unwrap();
    assert_eq!((load.stage(), load.controller_count), (Stage::Tool, 1));

    let request = Request {
        request_id: 5,
        kind: Some(request::Kind::Tool(ToolRequest::default())),
        ..Default::default()
    };
    pair.controller.send(
        connection,
        &ToWorker {
            requests: vec![request],
            ..Default::default()
        },
    );
    let response = pair.receive_message().1.responses.remove(0);
    assert!(matches!(
        (response.request_id, response.kind),
        (5, Some(response::Kind::Tool(_)))
    ));
    pair.drain_worker();
}

#[test]
fn worker_reconnects_after_a_malformed_message_or_a_close() {
    let mut pair = Pair::start();
    let (first_connection, greeting) = pair.receive_message();
    pair.controller
        .send_parts(first_connection, &[vec![0xFF; 3].into()]);
    let (second_connection, _) = pair.receive_message();
    assert_ne!(first_connection, second_connection);
    pair.controller.close(second_connection);
    assert_eq!(
        pair.receive_message().1.load.unwrap().process_id,
        greeting.load.unwrap().process_id
    );
    pair.drain_worker();
}

#[test]
fn queued_background_requests_leave_slots_for_others() {
    let node = Node::start(NodeOptions::default()).unwrap();
    let toolbox = Toolbox::default().with_tool("", |_| std::future::pending());
    let mut model = ToolModel::new(toolbox, node.handle()).unwrap();
    let request = Request {
        kind: Some(request::Kind::Tool(ToolRequest {
            is_background: Some(true),
            ..Default::default()
        })),
        ..Default::default()
    };
    for index in 0..model.slot_count() {
        model.start_job(read_clock(), JobId(index.into()), request.clone());
    }
    let (deadline, mut retry_count) = (read_clock() + Duration::from_secs(30), 0);
    while retry_count < model.slot_count() / 4 {
        assert!(
            read_clock() < deadline,
            "only {retry_count} slots became free"
        );
        if let Some(JobEvent::Output(_, response::Kind::Tool(response))) =
            model.poll_event(read_clock())
        {
            assert_eq!(response, kiln_agent::ToolOutcome::Retry.into());
            retry_count += 1;
        }
        thread::yield_now();
    }
}
