//! The end of a drain, on a clock that the test controls.

use std::sync::Arc;
use std::time::Duration;

use kiln_gateway::core::*;
use kiln_protocol::frame::FrameAck;
use kiln_protocol::ingest::{ControllerControl, Downlink, controller_control::Kind};
use kiln_protocol::{ConnectionId, FRAME_DURATION, Timestamp};
use zerocopy::IntoBytes;

pub struct DiscardingPort;

impl RtpPort for DiscardingPort {
    fn send_datagram(&self, _: Datagram) {}
}

/// Returns the seconds until a gateway exits with a call that never moves. The controller acknowledges
/// nothing in `outage_s`.
fn measure_drain_s(outage_s: std::ops::Range<u64>) -> u64 {
    let (started_at, connection) = (Timestamp::from_millis(10_000), ConnectionId::new(0, 0));
    let mut gateway = Gateway::new(&Default::default(), 0, Default::default(), [0; 32]);
    let send_downlink = |gateway: &mut Gateway, now, kind: Option<Kind>| {
        let next_sequence = gateway.build_status().counters["carrier_frames"] as u32;
        let acks = Vec::from_iter((next_sequence > 0).then_some(FrameAck {
            stream: 0,
            next_sequence,
        }));
        let downlink = Downlink {
            controls: Vec::from_iter(kind.map(|kind| ControllerControl {
                stream: 0,
                kind: Some(kind),
            })),
            acks: acks.as_bytes().to_vec().into(),
            ..Default::default()
        };
        gateway
            .ingest()
            .client
            .handle_downlink(now, connection, &downlink)
            .unwrap();
    };
    gateway
        .ingest()
        .client
        .handle_connected(started_at, connection, 0);
    send_downlink(&mut gateway, started_at, None);
    let source = CallSource::New {
        has_waited: false,
        caller_number: String::new(),
        dialled_number: None,
        playout_evidence: Default::default(),
        carrier_state: None,
    };
    let (events, _) = tokio::sync::mpsc::channel(EVENT_QUEUE_LENGTH);
    gateway.handle_command(started_at, 0, Command::Start(source, events));
    let parameters = RtpParameters::for_plain_audio(([192, 0, 2, 1], 4000).into(), true, false);
    gateway.configure_rtp(started_at, 0, 0, Arc::new(DiscardingPort), parameters);
    send_downlink(
        &mut gateway,
        started_at,
        Some(Kind::Opened(Default::default())),
    );
    gateway.start_draining(started_at);
    let mut now = started_at;
    while !gateway.is_drained(now) && now - started_at < Duration::from_secs(100) {
        now += FRAME_DURATION;
        if !outage_s.contains(&(now - started_at).as_secs()) {
            send_downlink(&mut gateway, now, Some(Kind::LeaseRenewed(now.as_micros())));
        }
        gateway.start_iteration(now);
        gateway.send_packets(&|| now);
        gateway.start_timers(&|| now);
        gateway.send_packets(&|| now);
        gateway.finish_iteration();
    }
    (now - started_at).as_secs_f64().round() as u64
}

#[test]
fn calls_have_time_to_move_after_a_controller_outage_at_the_end_of_a_drain() {
    assert_eq!([0..0, 2..8, 13..19].map(measure_drain_s), [20, 20, 24]);
}
