use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;

use super::*;

/// Transfers a random number of bytes in each operation, or would block.
struct RandomStream {
    input: VecDeque<u8>,
    output: Vec<u8>,
    rng: SmallRng,
}

impl RandomStream {
    fn draw_length(&mut self, limit: usize) -> io::Result<usize> {
        match [0, 1, 7, 300, 50_000][self.rng.random_range(0..5)].min(limit) {
            0 => Err(ErrorKind::WouldBlock.into()),
            length => Ok(length),
        }
    }
}

impl Read for RandomStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.draw_length(buffer.len())?;
        self.input.read(&mut buffer[..length])
    }
}

impl Write for RandomStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.draw_length(bytes.len())?;
        self.output.write(&bytes[..length])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn create_socket(role: Role, input: Vec<u8>, seed: u64) -> WebSocket<RandomStream> {
    let stream = RandomStream {
        input: input.into(),
        output: Vec::new(),
        rng: SmallRng::seed_from_u64(seed),
    };
    WebSocket::new(stream, role, MAX_MESSAGE_BYTES)
}

fn encode_client_frames(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut frame in frames {
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        frame.format(&mut bytes).unwrap();
    }
    bytes
}

/// Returns the messages, and the error that ends the input. The handler stops at short messages.
fn read_to_end(socket: &mut WebSocket<RandomStream>) -> (Vec<String>, ErrorKind) {
    let mut messages = Vec::new();
    loop {
        let result = socket.read_messages(|_, text, _| {
            messages.push(text.to_owned());
            if text.len() < 2 {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        if let Err(error) = result {
            return (messages, error.kind());
        }
    }
}

fn decode_output(mut socket: WebSocket<RandomStream>, peer_role: Role) -> Vec<Message> {
    while socket.count_unsent_bytes() > 0 {
        socket.flush().unwrap();
    }
    let mut peer = tungstenite::WebSocket::from_partially_read(
        io::empty(),
        socket.stream.output,
        peer_role,
        None,
    );
    std::iter::from_fn(|| peer.read().ok()).collect()
}

#[test]
fn queued_text_waits_for_the_next_send_and_precedes_it() {
    for seed in 0..20 {
        let mut socket = create_socket(Role::Server, Vec::new(), seed);
        socket.queue_text(&[b"first"]).unwrap();
        assert!(socket.stream.output.is_empty());
        socket.send_text(&[b"second"]).unwrap();
        let expected = ["first", "second"].map(Message::text);
        assert_eq!(decode_output(socket, Role::Client), expected);
    }
}

#[test]
fn messages_survive_any_segmentation() {
    let long_text = "x".repeat(MAX_MESSAGE_BYTES);
    let input = encode_client_frames([
        Frame::message("a", OpCode::Data(Data::Text), true),
        Frame::message(&b"b\xCE"[..], OpCode::Data(Data::Text), false),
        Frame::ping("ping"),
        Frame::message(&b"\xBC"[..], OpCode::Data(Data::Continue), true),
        Frame::message("binary", OpCode::Data(Data::Binary), true),
        Frame::message(long_text.clone(), OpCode::Data(Data::Text), true),
        Frame::message(long_text.clone(), OpCode::Data(Data::Text), true),
        Frame::message("", OpCode::Data(Data::Text), true),
        Frame::close(None),
    ]);
    for seed in 0..200 {
        let mut socket = create_socket(Role::Server, input.clone(), seed);
        let (messages, error) = read_to_end(&mut socket);
        assert_eq!(messages, ["a", "bμ", &long_text, &long_text, ""]);
        assert_eq!(error, ErrorKind::ConnectionAborted);
        assert_eq!(
            decode_output(socket, Role::Client),
            [Message::Pong("ping".into()), Message::Close(None)]
        );
    }
}

#[test]
fn output_survives_partial_writes_and_ends_at_the_close() {
    for (role, peer_role) in [(Role::Client, Role::Server), (Role::Server, Role::Client)] {
        let mut socket = create_socket(role, Vec::new(), 1);
        let mut expected = Vec::new();
        for text in (0..200).map(|length| "y".repeat(length)) {
            socket.send_text(&[b"x", text.as_bytes()]).unwrap();
            expected.push(Message::text(format!("x{text}")));
        }
        socket.send_close().unwrap();
        socket.send_ping().unwrap();
        expected.push(Message::Close(None));
        assert_eq!(decode_output(socket, peer_role), expected);
    }
}

#[test]
fn queued_output_is_bounded() {
    let mut socket = WebSocket::new(Cursor::new([0; 10]), Role::Server, 100);
    let sent_count = (0..100)
        .take_while(|_| socket.send_text(&[b"12345678"]).is_ok())
        .count();
    assert_eq!((sent_count, socket.count_unsent_bytes()), (12, 110));
}

#[test]
fn protocol_violations_are_errors() {
    let build_frame =
        |length, kind, is_final| Frame::message(vec![b'x'; length], OpCode::Data(kind), is_final);
    let inputs = [
        b"\x81\x01a".to_vec(),
        b"\xC1\x80\0\0\0\0".to_vec(),
        b"\x83\x80\0\0\0\0".to_vec(),
        b"\x81\x81\0\0\0\0\xFF".to_vec(),
        [&[0x81][..], &[0xFF; 13]].concat(),
        encode_client_frames([Frame::ping(vec![0; 126])]),
        encode_client_frames([build_frame(1, Data::Continue, true)]),
        encode_client_frames([
            build_frame(1, Data::Text, false),
            build_frame(1, Data::Text, true),
        ]),
        encode_client_frames([
            build_frame(MAX_MESSAGE_BYTES, Data::Text, false),
            build_frame(1, Data::Continue, false),
        ]),
    ];
    for (index, input) in inputs.into_iter().enumerate() {
        let result = read_to_end(&mut create_socket(Role::Server, input, 1));
        assert_eq!(
            result,
            (Vec::new(), ErrorKind::InvalidData),
            "input {index}"
        );
    }
}
