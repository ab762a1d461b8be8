//! A carrier that writes SIP messages as text.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, UdpSocket};

use crate::cluster::{ByteStream, TIMEOUT};

pub struct Carrier {
    pub signalling_socket: UdpSocket,
    pub media_socket: UdpSocket,
    /// Replaces `signalling_socket` for TCP and TLS.
    pub stream: Option<BufReader<Box<dyn ByteStream>>>,
    pub gateway_address: SocketAddr,
    pub contact: String,
    pub to_header: String,
    pub sequence: u32,
    /// Changes each message before it is sent.
    pub rewrite_message: fn(String) -> Vec<u8>,
    received_messages: Vec<String>,
}

pub fn bind_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    // A finished test's gateway still sends to this port, so no later socket may get it.
    std::mem::forget(socket.try_clone().unwrap());
    socket
}

/// Returns the rest of the first line of `message` that starts with `prefix`.
#[track_caller]
pub fn find_line<'a>(message: &'a str, prefix: &str) -> &'a str {
    message
        .lines()
        .find_map(|line| line.strip_prefix(prefix))
        .unwrap_or_else(|| panic!("no {prefix} in {message}"))
}

pub fn parse_media_address(message: &str) -> SocketAddr {
    let port = find_line(message, "m=audio ").split(' ').next().unwrap();
    format!("{}:{port}", find_line(message, "c=IN IP4 "))
        .parse()
        .unwrap()
}

pub fn parse_sequence(message: &str) -> u32 {
    let (sequence, _) = find_line(message, "CSeq: ").split_once(' ').unwrap();
    sequence.parse().unwrap()
}

pub fn build_rtp_packet(sequence: u16, sample: u8) -> Vec<u8> {
    [
        &[0x80, 0][..],
        &sequence.to_be_bytes(),
        &(u32::from(sequence) * 160).to_be_bytes(),
        &[0, 0, 0, 7],
        &[sample; 160],
    ]
    .concat()
}

/// A pause of the process interrupts a read that has a timeout.
#[track_caller]
fn receive_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> (usize, SocketAddr) {
    loop {
        match socket.recv_from(buffer) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            result => return result.unwrap(),
        }
    }
}

fn is_audible(packet: &[u8]) -> bool {
    packet[1] & 0x7F == 0 && packet[12..] != [0xFF; 160]
}

impl Carrier {
    pub fn new(gateway_address: SocketAddr) -> Self {
        let signalling_socket = bind_socket();
        Self {
            contact: signalling_socket.local_addr().unwrap().to_string(),
            signalling_socket,
            media_socket: bind_socket(),
            stream: None,
            gateway_address,
            to_header: "<sip:claims@localhost>".to_owned(),
            sequence: 0,
            rewrite_message: String::into_bytes,
            received_messages: Vec::new(),
        }
    }

    /// RTCP is multiplexed, so the gateway sends only to sockets that the test owns.
    pub fn build_sdp(&self, attribute: &str) -> String {
        let port = self.media_socket.local_addr().unwrap().port();
        let protocol = if attribute.starts_with("crypto") {
            "SAVP"
        } else {
            "AVP"
        };
        format!(
            "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n\
                 m=audio {port} RTP/{protocol} 0\r\na=rtcp-mux\r\na={attribute}\r\n"
        )
    }

    /// Sends a request and returns its final response, which is acknowledged for an INVITE.
    pub fn send_request(&mut self, method: &str, extra_headers: &str, body: &str) -> String {
        self.sequence += 1;
        self.write_request(method, extra_headers, body);
        let response = std::iter::repeat_with(|| self.receive_message())
            .find(|message| !message.starts_with("SIP/2.0 1"))
            .unwrap();
        if method == "INVITE" {
            let previous_header =
                std::mem::replace(&mut self.to_header, find_line(&response, "To: ").to_owned());
            self.write_request("ACK", "", "");
            if !response.starts_with("SIP/2.0 200") {
                self.to_header = previous_header;
            }
        }
        response
    }

    pub fn send_invite(&mut self, attribute: &str) -> String {
        self.send_request("INVITE", "", &self.build_sdp(attribute))
    }

    pub fn write_request(&mut self, method: &str, extra_headers: &str, body: &str) {
        let Self {
            contact,
            to_header,
            sequence,
            ..
        } = &*self;
        let head = format!(
            "{method} sip:claims@localhost SIP/2.0\r\nVia: SIP/2.0/UDP {contact};branch=z9hG4bK{sequence}\r\n\
             From: <sip:+15550100@localhost>;tag=a\r\nTo: {to_header}\r\nCall-ID: call-1\r\n\
             CSeq: {sequence} {method}\r\n{extra_headers}"
        );
        self.write_message(&head, body);
    }

    /// Receives a request of `method`, answers it with `status` and `body`, and returns it.
    pub fn answer_request(&mut self, method: &str, status: &str, body: &str) -> String {
        let request = self.receive_request(method);
        self.send_response(&request, status, body);
        request
    }

    /// Returns the next message other than an ACK, which must be a request of `method`.
    pub fn receive_request(&mut self, method: &str) -> String {
        let request = std::iter::repeat_with(|| self.receive_message())
            .find(|message| !message.starts_with("ACK"))
            .unwrap();
        assert!(request.starts_with(method), "{request}");
        request
    }

    pub fn send_response(&mut self, request: &str, status: &str, body: &str) {
        let headers = ["Via: ", "From: ", "To: ", "Call-ID: ", "CSeq: "]
            .map(|name| format!("{name}{}\r\n", find_line(request, name)));
        self.write_message(&format!("SIP/2.0 {status}\r\n{}", headers.concat()), body);
    }

    pub fn send_audio(&self, address: SocketAddr, sequence: u16, sample: u8) {
        self.media_socket
            .send_to(&build_rtp_packet(sequence, sample), address)
            .unwrap();
    }

    /// Empties the receive buffer of `media_socket`, which must hold only RTCP and silence.
    pub fn discard_silence(&self) {
        let mut buffer = [0; 2048];
        self.media_socket.set_nonblocking(true).unwrap();
        while let Ok(length) = self.media_socket.recv(&mut buffer) {
            assert!(
                !is_audible(&buffer[..length]),
                "unexpected audio: {:?}",
                &buffer[..length]
            );
        }
        self.media_socket.set_nonblocking(false).unwrap();
    }

    /// Returns the next RTP packet and its source, skipping RTCP and silence.
    pub fn receive_rtp(&self) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; 2048];
        let deadline = std::time::Instant::now() + TIMEOUT;
        loop {
            assert!(
                std::time::Instant::now() < deadline,
                "only silence arrived for {TIMEOUT:?}"
            );
            let (length, source) = receive_datagram(&self.media_socket, &mut buffer);
            if is_audible(&buffer[..length]) {
                return (buffer[..length].to_vec(), source);
            }
        }
    }

    fn write_message(&mut self, head: &str, body: &str) {
        let message = format!(
            "{head}Contact: <sip:{}>\r\nContent-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{body}",
            self.contact,
            body.len()
        );
        let message = (self.rewrite_message)(message);
        match &mut self.stream {
            Some(stream) => stream.get_mut().write_all(&message).unwrap(),
            None => drop(
                self.signalling_socket
                    .send_to(&message, self.gateway_address)
                    .unwrap(),
            ),
        }
    }

    /// Returns the next message and treats it as lost, so that its retransmission is received.
    pub fn drop_message(&mut self) -> String {
        self.receive_message();
        self.received_messages.pop().unwrap()
    }

    /// Returns the next message that is not a retransmission. Later messages go to its sender.
    pub fn receive_message(&mut self) -> String {
        let mut message = String::new();
        let mut source = self.gateway_address;
        if let Some(stream) = &mut self.stream {
            while !message.ends_with("\r\n\r\n") {
                assert_ne!(
                    stream.read_line(&mut message).unwrap(),
                    0,
                    "the connection closed"
                );
            }
            let body_length = find_line(&message, "Content-Length: ").parse().unwrap();
            stream
                .take(body_length)
                .read_to_string(&mut message)
                .unwrap();
        } else {
            let mut buffer = [0; 4096];
            let length;
            (length, source) = receive_datagram(&self.signalling_socket, &mut buffer);
            message.push_str(str::from_utf8(&buffer[..length]).unwrap());
        }
        if self.received_messages.contains(&message) {
            return self.receive_message();
        }
        self.gateway_address = source;
        self.received_messages.push(message.clone());
        message
    }
}
