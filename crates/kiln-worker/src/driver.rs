//! The event loop of a worker process.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kiln_liveness::{LoopMeter, LoopSample};
use kiln_net::{Event, Node, read_clock, read_cpu_us};
use kiln_protocol::node::NodeStatus;
use kiln_protocol::worker::{AgentDescription, ToWorker};
use kiln_protocol::{Message, SPEECH_OPTIONS_VERSION, Timestamp};
use serde::{Deserialize, Serialize};

use crate::dialer::Dialer;
use crate::subset::Subset;
use crate::{Model, Worker};

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of one worker process.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Longest time for which a draining worker waits for its requests to end.
    pub drain_timeout_ms: u64,
    /// Replaces the worker's subset, at the start and whenever the node wakes. Without one, it dials every controller.
    #[serde(skip)]
    pub new_subset: Arc<Mutex<Option<Subset>>>,
    /// For `reasoning` and `tool`: the agent that this worker serves, if not version 0 of the default one.
    #[serde(skip)]
    pub agent: Option<AgentDescription>,
    /// For `asr` and `tts`: the named pool that this worker belongs to.
    #[serde(skip)]
    pub pool: Option<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            drain_timeout_ms: 15_000,
            new_subset: Arc::default(),
            agent: None,
            pool: None,
        }
    }
}

impl Settings {
    /// Returns the oldest protocol whose controllers understand the worker's first message. An older
    /// one would send a named pool the default pool's requests, or treat every agent as English.
    fn compute_min_version(&self) -> u32 {
        let has_languages = self.agent.as_ref().is_some_and(|agent| {
            !agent.translations.is_empty() || agent.language.as_ref().is_some_and(|tag| tag != "en")
        });
        match self.pool.is_some() || has_languages {
            true => SPEECH_OPTIONS_VERSION,
            false => 0,
        }
    }
}

/// Serves `model` until the node has drained. The loop wakes only for input and for due output.
///
/// A worker's metrics reach the cluster through the load in each message to its controllers.
pub fn run(settings: Settings, mut node: Node, model: impl Model) -> io::Result<()> {
    let drain_timeout = Duration::from_millis(settings.drain_timeout_ms);
    let mut dialer = Dialer::new(
        drain_timeout,
        settings
            .compute_min_version()
            .max(model.get_min_protocol_version()),
    );
    let mut worker = Worker::new(model, rand::random());
    let mut drain_deadline = None;
    let (mut cpu_us, mut next_cpu_sample_at) = (0, Timestamp::ZERO);
    let (mut loop_meter, mut loop_utilization) = (LoopMeter::new(read_clock()), None);
    node.publish_status(NodeStatus {
        is_ready: true,
        ..Default::default()
    });
    loop {
        let now = read_clock();
        if let Some(subset) = settings
            .new_subset
            .lock()
            .ok()
            .and_then(|mut subset| subset.take())
        {
            dialer.set_subset(now, subset, &node);
        }
        let mut new_connections = Vec::new();
        while let Some(event) = node.next_event() {
            if let Event::Connected { connection, .. } = event {
                new_connections.push(connection);
            }
            handle_event(now, event, &mut node, &mut dialer, &mut worker);
        }
        if drain_deadline.is_none() && node.is_draining() {
            drain_deadline = Some(now + drain_timeout);
            worker.start_draining();
        }
        dialer.handle_timeout(now, &mut node, &mut worker);
        worker.handle_timeout(now);
        if !new_connections.is_empty() {
            // Start-up and TLS handshakes are not load from calls.
            loop_meter = LoopMeter::new(now);
        }
        loop_utilization = loop_meter
            .finish_pass(now, Duration::default)
            .map(LoopSample::compute_pass_utilization)
            .or(loop_utilization);
        while let Some((connection, mut message)) = worker.poll_transmit() {
            if now >= next_cpu_sample_at {
                (cpu_us, next_cpu_sample_at) = (read_cpu_us(), now + CPU_SAMPLE_INTERVAL);
            }
            let load = message.load.get_or_insert_default();
            load.total_cpu_us = Some(cpu_us);
            load.loop_utilization = loop_utilization.map(|share| share as f32);
            load.external_slot_count = dialer.get_subset().external_slot_count;
            if let Some(index) = new_connections
                .iter()
                .position(|other| *other == connection)
            {
                new_connections.swap_remove(index);
                message.agent.clone_from(&settings.agent);
                message.pool.clone_from(&settings.pool);
            }
            node.send(connection, &message);
        }
        if drain_deadline.is_some_and(|deadline| worker.is_idle() || deadline <= now) {
            node.flush();
            return Ok(());
        }
        let deadlines = worker
            .poll_latest_timeout()
            .into_iter()
            .chain(drain_deadline);
        let deadline = deadlines.fold(dialer.poll_timeout(), Timestamp::min);

        node.poll(deadline)?;
        loop_meter.record_wait(node.take_wait_duration());
    }
}

fn handle_event(
    now: Timestamp,
    event: Event,
    node: &mut Node,
    dialer: &mut Dialer,
    worker: &mut Worker<impl Model>,
) {
    let closed_connection = match event {
        Event::MembersChanged => return dialer.update_subset(now, node),
        Event::Connected {
            connection,
            protocol_version,
            ..
        } => {
            dialer.handle_connected(connection);
            worker.handle_connected(connection);
            return worker.set_protocol_version(connection, protocol_version);
        }
        Event::Message {
            connection,
            payload,
            ..
        } => match ToWorker::decode(payload) {
            Ok(message) => return worker.handle_message(now, connection, message),
            Err(error) => {
                tracing::warn!(%error, "closing a controller connection after a malformed message");
                node.close(connection);
                connection
            }
        },
        Event::Disconnected {
            connection, reason, ..
        } => {
            tracing::debug!(reason, "controller connection closed");
            connection
        }
        Event::Accepted { connection, .. } => return node.close(connection),
        Event::Socket { .. } => return,
    };
    dialer.handle_disconnected(now, closed_connection);
    worker.handle_disconnected(now, closed_connection);
}
