//! Compares this crate with tungstenite on a gateway's work for each stream and 20 ms: one message
//! read and one written, on loopback TCP.

use std::hint::black_box;
use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use kiln_websocket::{Role, WebSocket};
use tungstenite::protocol::WebSocketConfig;

const ROUND_COUNT: u32 = 100;
const MESSAGE: &[u8] = &[b'x'; 350];

/// Returns the mean time that `serve` takes for one stream.
fn measure_cost<T>(
    stream_count: u32,
    create: impl Fn(TcpStream) -> T,
    serve: impl Fn(&mut T),
) -> io::Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut clients, mut servers) = (Vec::new(), Vec::new());
    for _ in 0..stream_count {
        let streams = [
            TcpStream::connect(listener.local_addr()?)?,
            listener.accept()?.0,
        ];
        streams
            .iter()
            .try_for_each(|stream| stream.set_nodelay(true))?;
        let [client, server] = streams;
        clients.push(WebSocket::new(client, Role::Client, 0));
        servers.push(create(server));
    }
    let mut elapsed = Duration::ZERO;
    for _ in 0..ROUND_COUNT {
        clients
            .iter_mut()
            .try_for_each(|client| client.send_text(&[MESSAGE]))?;
        let started_at = Instant::now();
        servers.iter_mut().for_each(&serve);
        elapsed += started_at.elapsed();
        for client in &mut clients {
            client.stream.read_exact(&mut [0; MESSAGE.len() + 4])?;
        }
    }
    Ok(elapsed / (ROUND_COUNT * stream_count))
}

fn main() -> io::Result<()> {
    let config = WebSocketConfig::default()
        .read_buffer_size(1024)
        .write_buffer_size(0);
    for stream_count in [500, 500, 500, 2000, 2000, 2000] {
        let own_cost = measure_cost(
            stream_count,
            |stream| WebSocket::new(stream, Role::Server, 0),
            |socket| {
                black_box(
                    socket
                        .read_messages(|_, text, _| ControlFlow::Break(text.len()))
                        .expect("a message was sent"),
                );
                socket
                    .send_text(&[MESSAGE])
                    .expect("the client is connected");
            },
        )?;
        let library_cost = measure_cost(
            stream_count,
            |stream| tungstenite::WebSocket::from_raw_socket(stream, Role::Server, Some(config)),
            |socket| {
                black_box(socket.read().expect("a message was sent"));
                socket
                    .send(String::from_utf8_lossy(MESSAGE).into_owned().into())
                    .expect("the client is connected");
            },
        )?;
        println!(
            "{stream_count} streams: kiln-websocket {own_cost:?}, tungstenite {library_cost:?}"
        );
    }
    Ok(())
}
