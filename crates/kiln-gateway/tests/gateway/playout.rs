//! The sans-IO core's playout, on a clock that the test controls.

use std::sync::Arc;
use std::time::Duration;

use kiln_gateway::core::*;
use kiln_protocol::frame::AgentFrame;
use kiln_protocol::ingest::{ControllerControl, Downlink, controller_control};
use kiln_protocol::{ConnectionId, Epoch, Timestamp};
use parking_lot::Mutex;
use zerocopy::IntoBytes;

const CALL_COUNT: u32 = 40;
const START: Timestamp = Timestamp::from_millis(10_000);

/// Its first send pauses the process.
struct PausingPort {
    clock: Mutex<Timestamp>,
    pause: Mutex<Duration>,
    packets: Mutex<Vec<Vec<u8>>>,
}

impl RtpPort for PausingPort {
    fn send_datagram(&self, datagram: Datagram) {
        *self.clock.lock() += std::mem::take(&mut *self.pause.lock());
        self.packets.lock().push(datagram.bytes.to_vec());
    }
}

/// Gives each call `frame_count` agent frames.
fn queue_frames(
    previous_interval: Duration,
    pause: Duration,
    frame_count: u32,
) -> (Gateway, Arc<PausingPort>) {
    let port = Arc::new(PausingPort {
        clock: START.into(),
        pause: pause.into(),
        packets: Default::default(),
    });
    let mut gateway = Gateway::new(&Default::default(), 0, Default::default(), [0; 32]);
    let (connection, mut downlink, mut frames) =
        (ConnectionId::new(0, 0), Downlink::default(), Vec::new());
    gateway
        .ingest()
        .client
        .handle_connected(START, connection, 0);
    gateway
        .ingest()
        .client
        .handle_downlink(START, connection, &downlink)
        .unwrap();
    for stream in 0..CALL_COUNT {
        let source = CallSource::New {
            has_waited: false,
            caller_number: String::new(),
            dialled_number: None,
            playout_evidence: Default::default(),
            carrier_state: None,
        };
        let (events, _) = tokio::sync::mpsc::channel(EVENT_QUEUE_LENGTH);
        gateway.handle_command(START, stream.into(), Command::Start(source, events));
        let parameters = RtpParameters::for_plain_audio(([192, 0, 2, 1], 4000).into(), true, false);
        // The timer of an overdue packet runs before the frame is played.
        gateway.configure_rtp(
            START - Duration::from_millis(200),
            0,
            stream as usize,
            port.clone(),
            parameters,
        );
        let kind = Some(controller_control::Kind::Opened(Default::default()));
        downlink.controls.push(ControllerControl { stream, kind });
        frames.extend((0..frame_count).map(|index| AgentFrame {
            stream,
            epoch: Epoch::new(1, 0),
            index,
            stamp_us: START.as_micros(),
            audio: [9; 160],
        }));
    }
    for polled_at in [START - previous_interval, START] {
        gateway.start_iteration(polled_at);
        gateway.send_packets(&|| START);
    }
    gateway.start_timers(&|| START);
    gateway.send_packets(&|| START);
    gateway.finish_iteration();
    port.packets.lock().clear();
    downlink.frames = frames.as_bytes().to_vec().into();
    gateway
        .ingest()
        .client
        .handle_downlink(START, connection, &downlink)
        .unwrap();
    gateway.start_iteration(START);
    (gateway, port)
}

/// Gives each call one agent frame, and returns the packets that are sent.
fn play_frames(previous_interval: Duration, pause: Duration) -> Vec<Vec<u8>> {
    let (mut gateway, port) = queue_frames(previous_interval, pause, 1);
    gateway.send_packets(&|| *port.clock.lock());
    port.packets.lock().clone()
}

#[test]
fn pause_after_the_fence_delays_one_frame_which_keeps_its_rtp_timestamp() {
    let expected = play_frames(Duration::ZERO, Duration::ZERO);
    assert_eq!(expected.len(), CALL_COUNT as usize);
    assert_eq!(
        play_frames(Duration::ZERO, Duration::from_millis(1500)),
        expected[..1]
    );
}

#[test]
fn slow_iteration_sheds_no_agent_frame_that_passes_the_fence() {
    let packets = play_frames(Duration::from_millis(60), Duration::ZERO);
    assert_eq!(packets.len(), CALL_COUNT as usize);
}

#[test]
fn stalled_write_holds_only_its_own_call_before_the_fence() {
    for (stall_ms, expected_held_count) in [(50, 2), (200, 0)] {
        let (mut gateway, port) = queue_frames(Duration::ZERO, Duration::ZERO, 3);
        let stalled_write = gateway.poll_write(&|| START).unwrap();
        for elapsed_ms in [0, 20, 40] {
            gateway.send_packets(&|| START + Duration::from_millis(elapsed_ms));
        }
        let other_count = 3 * (CALL_COUNT as usize - 1);
        assert_eq!(port.packets.lock().len(), other_count);
        stalled_write.send_packets();
        gateway.finish_write(stalled_write);
        gateway.send_packets(&|| START + Duration::from_millis(stall_ms));
        assert_eq!(
            port.packets.lock().len(),
            other_count + 1 + expected_held_count
        );
    }
}
