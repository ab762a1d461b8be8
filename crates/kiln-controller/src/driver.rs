//! Runs a [`Controller`] on a node's event loop.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use kiln_liveness::LoopMeter;
use kiln_net::{CpuSampler, Event, Node, read_clock, read_unix_ms};
use kiln_protocol::Timestamp;
use kiln_protocol::node::Service;

use crate::{AdmissionSettings, Controller, Output, Settings, TransferId};

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The longest that a saturated controller handles input without sending to its clients and replicas.
const MAX_SILENCE: Duration = Duration::from_millis(100);
/// A pass handles the clients' messages for at most this long. Otherwise each pass of a starved loop
/// would be longer than the last, and it would answer no heartbeat and shed too late.
const INPUT_SLICE: Duration = Duration::from_millis(100);
const EVENTS_PER_CLOCK_READING: usize = 8;

/// The sender of the `call.transferring` webhook.
pub struct TransferWebhook {
    /// Starts a delivery without blocking.
    pub start_delivery: Box<dyn Fn(TransferId)>,
    /// The transfers whose events the receiver has accepted.
    pub deliveries: Receiver<TransferId>,
}

/// Hosts calls until `node` is asked to drain and every call has been handed over.
///
/// Invalid `settings` are reported as [`io::ErrorKind::InvalidInput`]. `reloads` supplies new ratings.
pub fn run(
    mut settings: Settings,
    reloads: &Receiver<AdmissionSettings>,
    webhook: Option<TransferWebhook>,
    mut node: Node,
    prompts: &kiln_agent::Prompts,
) -> io::Result<()> {
    settings
        .validate()
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
    settings.call.announces_transfers = webhook.is_some();
    let poll_interval = Duration::from_micros(settings.process.poll_interval_us);
    let mut controller = Controller::new(
        settings,
        node.member(),
        prompts,
        rand::random(),
        read_clock(),
    );
    let (mut next_status_at, mut was_ready) = (Timestamp::ZERO, false);
    let mut cpu_sampler = CpuSampler::default();
    let (mut loop_meter, mut loop_utilization) = (LoopMeter::new(read_clock()), 0.0);
    let mut client_events = VecDeque::new();
    while !controller.is_drained() {
        node.poll(match client_events.is_empty() {
            true => controller.poll_timeout(),
            false => Timestamp::ZERO,
        })?;
        let now = read_clock();
        loop_meter.record_wait(node.take_wait_duration());
        controller.set_unix_ms(read_unix_ms());
        if let Some(sample) = loop_meter.finish_pass(now, kiln_net::read_thread_cpu_time) {
            loop_utilization = sample.utilization;
            controller.record_cpu_sample(sample, cpu_sampler.poll_sample(now));
        }
        if node.is_draining() {
            controller.start_draining(now);
        }
        let mut sent_at = now;
        while let Some(event) = node.next_event() {
            if read_clock() - sent_at >= MAX_SILENCE {
                controller.send_heartbeats();
                send_outputs(&mut controller, &mut node);
                sent_at = read_clock();
            }
            match event {
                Event::Message {
                    service: Service::Ingest,
                    ..
                }
                | Event::Disconnected {
                    service: Service::Ingest,
                    ..
                } => client_events.push_back(event),
                Event::MembersChanged => {
                    controller.set_members(node.members());
                    cpu_sampler.set_members(node.member(), node.members());
                }
                _ => handle_event(&mut controller, event, now),
            }
        }
        let input_deadline = read_clock() + INPUT_SLICE;
        for count in 1.. {
            let Some(event) = client_events.pop_front() else {
                break;
            };
            handle_event(&mut controller, event, now);
            if count % EVENTS_PER_CLOCK_READING == 0 && read_clock() >= input_deadline {
                break;
            }
        }
        controller.set_backlogged(!client_events.is_empty());
        controller.dial_log_replicas(now, |address| node.connect(address, Service::Log));
        if let Some(webhook) = &webhook {
            for id in webhook.deliveries.try_iter() {
                controller.handle_transfer_announcement(id, now);
            }
            std::iter::from_fn(|| controller.poll_transfer()).for_each(&webhook.start_delivery);
        }
        controller.handle_timeout(now);
        send_outputs(&mut controller, &mut node);
        let is_ready = controller.is_ready(now);
        if is_ready != was_ready {
            tracing::info!(is_ready, "readiness changed");
            (was_ready, next_status_at) = (is_ready, now);
        }
        if now >= next_status_at {
            next_status_at = now + STATUS_INTERVAL;
            if let Some(admission) = reloads.try_iter().last() {
                controller.set_admission_settings(admission);
            }
            controller.report_packet_counts(|connection| node.take_packet_counts(connection));
            let mut status = controller.build_status(now);
            status
                .gauges
                .insert("loop_utilization".to_owned(), loop_utilization);
            node.publish_status(status);
        }
        // Input accumulates during the sleep, so one wake-up serves many connections.
        if controller.poll_timeout() > now && client_events.is_empty() {
            let sleep_duration = now + poll_interval - read_clock();
            std::thread::sleep(sleep_duration);
            loop_meter.record_wait(sleep_duration);
        }
    }
    Ok(())
}

fn send_outputs(controller: &mut Controller, node: &mut Node) {
    while let Some(output) = controller.poll_output() {
        match output {
            Output::Send {
                connection,
                payload,
            } => node.send_parts(connection, &[payload]),
            Output::Close(connection) => node.close(connection),
        }
    }
    node.flush();
}

fn handle_event(controller: &mut Controller, event: Event, now: Timestamp) {
    match event {
        Event::Accepted { connection, hello } => {
            controller.handle_accepted(connection, &hello, now)
        }
        Event::Connected { connection, .. } => controller.handle_connected(connection, now),
        Event::Message {
            connection,
            service,
            payload,
        } => controller.handle_message(connection, service, payload, now),
        Event::Disconnected {
            connection,
            service,
            ..
        } => controller.handle_disconnected(connection, service, now),
        Event::MembersChanged | Event::Socket { .. } => {}
    }
}
