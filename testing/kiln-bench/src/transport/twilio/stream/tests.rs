use std::net::TcpListener;
use std::ops::RangeInclusive;

use kiln_net::read_clock;

use super::*;

const READ_DELAY: Duration = Duration::from_millis(30);

/// Both ends of a started stream on loopback.
struct Connection {
    gateway: WebSocket<std::net::TcpStream>,
    carrier: MediaStream,
}

impl Connection {
    fn open() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        enable_timestamps(&stream).unwrap();
        let (gateway_stream, _) = listener.accept().unwrap();
        gateway_stream.set_nodelay(true).unwrap();
        let mut connection = Self {
            gateway: WebSocket::new(gateway_stream, Role::Server, 0),
            carrier: MediaStream {
                handshake: None,
                socket: Some(WebSocket::new(Socket::new(stream), Role::Client, 0)),
                stream_sid: [b'0'; STREAM_SID_BYTES],
                message_count: 0,
                chunk_count: 0,
                frame_count: 0,
            },
        };
        // The kernel enables timestamping asynchronously, so the first segments may lack one.
        let has_timestamps = (0..100).any(|_| {
            let write_period = connection.write_frame();
            write_period.contains(connection.read_arrivals(Timestamp::ZERO)[0].end())
        });
        assert!(has_timestamps);
        connection
    }

    /// Returns the period in which the frame arrives, and sleeps beyond its end.
    fn write_frame(&mut self) -> RangeInclusive<Timestamp> {
        let text = json!({"media": {"payload": BASE64_STANDARD.encode([0; FRAME_BYTES])}});
        let started_at = read_clock();
        self.gateway
            .send_text(&[text.to_string().as_bytes()])
            .unwrap();
        let period = started_at - READ_DELAY / 3..=read_clock() + READ_DELAY / 3;
        std::thread::sleep(READ_DELAY);
        period
    }

    /// Returns the bounds on the arrival time of each unread frame.
    fn read_arrivals(&mut self, drained_at: Timestamp) -> Vec<RangeInclusive<Timestamp>> {
        let mut arrivals = Vec::new();
        let handle_event = |event| {
            if let StreamEvent::AgentFrame {
                time, uncertainty, ..
            } = event
            {
                arrivals.push(time - uncertainty..=time);
            }
        };
        self.carrier
            .handle_readiness(drained_at, handle_event)
            .unwrap();
        arrivals
    }
}

#[test]
fn only_the_last_of_the_coalesced_frames_has_an_exact_time() {
    let mut connection = Connection::open();
    let drained_at = read_clock();
    let [_, second_write] = [connection.write_frame(), connection.write_frame()];
    let arrivals = connection.read_arrivals(drained_at);
    let time = *arrivals[1].end();
    assert!(second_write.contains(&time));
    assert_eq!(arrivals, [drained_at..=time, time..=time]);
}

#[test]
fn frame_before_a_control_frame_is_bounded_by_the_previous_read() {
    let mut connection = Connection::open();
    connection.write_frame();
    let previous_time = *connection.read_arrivals(Timestamp::ZERO)[0].end();
    let write_period = connection.write_frame();
    connection.gateway.send_ping().unwrap();
    std::thread::sleep(READ_DELAY);
    let arrival = connection.read_arrivals(Timestamp::ZERO).remove(0);
    assert_eq!(*arrival.start(), previous_time);
    assert!(arrival.end() > write_period.end());
}
