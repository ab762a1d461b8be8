//! Simulated connections, which deliver in order or close.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{ConnectionId, Timestamp};

/// One direction of a connection. `None` in the queue is the end of the stream.
struct Stream {
    connection: ConnectionId,
    sender: usize,
    receiver: usize,
    is_receiver_dialer: bool,
    queue: VecDeque<(Timestamp, Option<Bytes>)>,
}

#[derive(Default)]
pub struct Network {
    streams: Vec<Stream>,
    connection_count: u32,
    /// Pairs of (sender, receiver) whose messages are delayed until the pair is removed.
    pub blocked_routes: BTreeSet<(usize, usize)>,
    /// What each node can receive, if that is limited.
    pub bytes_per_s: Option<f64>,
    /// When each node's limited link has delivered its queue.
    idle_times: BTreeMap<usize, Timestamp>,
}

impl Network {
    /// Opens a connection unless `dialer` has one to `listener` or the route is blocked.
    pub fn connect(&mut self, dialer: usize, listener: usize) -> Option<ConnectionId> {
        let is_open = self.streams.iter().any(|stream| {
            stream.is_receiver_dialer && (stream.receiver, stream.sender) == (dialer, listener)
        });
        if is_open || self.blocked_routes.contains(&(dialer, listener)) {
            return None;
        }
        self.connection_count += 1;
        let connection = ConnectionId::new(self.connection_count, 0);
        for (sender, receiver) in [(dialer, listener), (listener, dialer)] {
            self.streams.push(Stream {
                connection,
                sender,
                receiver,
                is_receiver_dialer: receiver == dialer,
                queue: VecDeque::new(),
            });
        }
        Some(connection)
    }

    pub fn send(
        &mut self,
        sender: usize,
        connection: ConnectionId,
        message: Option<Bytes>,
        mut arrival: Timestamp,
    ) {
        if let Some(stream) = self
            .streams
            .iter_mut()
            .find(|stream| (stream.connection, stream.sender) == (connection, sender))
        {
            if let (Some(bytes_per_s), Some(message)) = (self.bytes_per_s, &message) {
                let idle_time = self.idle_times.entry(stream.receiver).or_insert(arrival);
                arrival = arrival.max(*idle_time)
                    + Duration::from_secs_f64(message.len() as f64 / bytes_per_s);
                *idle_time = arrival;
            }
            stream.queue.push_back((arrival, message));
        }
    }

    pub fn receive(
        &mut self,
        receiver: usize,
        now: Timestamp,
    ) -> Option<(ConnectionId, Option<Bytes>)> {
        let index = self.streams.iter().position(|stream| {
            stream.receiver == receiver
                && stream
                    .queue
                    .front()
                    .is_some_and(|(arrival, _)| *arrival <= now)
                && !self.blocked_routes.contains(&(stream.sender, receiver))
        })?;
        let connection = self.streams[index].connection;
        let (_, message) = self.streams[index].queue.pop_front()?;
        if message.is_none() {
            self.streams.remove(index);
        }
        Some((connection, message))
    }

    /// Closes the ends that `node` holds, and returns them. What it has sent is still delivered if
    /// `delivers_sent` is set, so a peer can receive the votes of a dead incarnation.
    pub fn close_all(
        &mut self,
        node: usize,
        delivers_sent: bool,
        now: Timestamp,
    ) -> Vec<ConnectionId> {
        for stream in self
            .streams
            .iter_mut()
            .filter(|stream| stream.sender == node)
        {
            if !delivers_sent {
                stream.queue.clear();
            }
            let detection_delay = Duration::from_millis(if delivers_sent { 1000 } else { 1 });
            stream.queue.push_back((now + detection_delay, None));
        }
        self.streams
            .extract_if(.., |stream| stream.receiver == node)
            .map(|stream| stream.connection)
            .collect()
    }
}
