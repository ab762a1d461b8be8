//! Routes the platform's outbound calls to the generator thread that plays the called person.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Mutex, mpsc};

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;

use crate::generator::find_shard_index;

/// By phone number, where to send the request `T` that calls it.
#[derive(Debug)]
pub(super) struct Directory<T>(Mutex<FxHashMap<String, mpsc::Sender<T>>>);

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Directory<T> {
    pub fn register_number(&self, number: &str, sender: &mpsc::Sender<T>) {
        let mut senders = self.0.lock().expect("no holder of the lock panics");
        senders.insert(number.to_owned(), sender.clone());
    }

    /// Returns whether a thread has had `number`. One that has finished ignores `request`.
    pub fn forward_request(&self, number: &str, request: T) -> bool {
        let senders = self.0.lock().expect("no holder of the lock panics");
        (senders.get(number).map(|sender| sender.send(request))).is_some()
    }
}

/// A datagram and its source.
pub(super) type Datagram = (Vec<u8>, SocketAddr);

/// The port to which the gateways send their outbound INVITEs. The first shard's receives them all, and
/// relays each to the shard that plays the called person, behind a line with its source.
#[derive(Debug)]
pub struct OutboundTrunk {
    socket: UdpSocket,
    /// By shard.
    addresses: Vec<SocketAddr>,
    shard_index: usize,
    slot_count: u64,
    pub(super) directory: Directory<Datagram>,
}

impl OutboundTrunk {
    pub(crate) fn bind(
        addresses: Vec<SocketAddr>,
        shard_index: usize,
        slot_count: u64,
    ) -> Result<Self> {
        let address = addresses[shard_index];
        let socket =
            UdpSocket::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            addresses,
            shard_index,
            slot_count,
            directory: Directory::default(),
        })
    }

    pub(crate) fn build_uri(&self) -> std::io::Result<String> {
        Ok(format!("sip:{}", self.socket.local_addr()?))
    }

    /// Passes each request that has arrived to the shard or thread of the number that `parse_number` finds in it.
    pub(super) fn route_requests(
        &self,
        buffer: &mut [u8],
        parse_number: impl Fn(&[u8]) -> Result<String>,
    ) -> Result<()> {
        while let Ok((length, mut source)) = self.socket.recv_from(buffer) {
            let mut request = str::from_utf8(&buffer[..length])?;
            if self.shard_index > 0 {
                let (line, rest) = request
                    .split_once('\n')
                    .context("a request was not relayed")?;
                (source, request) = (line.parse()?, rest);
            }
            let number = parse_number(request.as_bytes())?;
            match find_shard_index(&number, self.slot_count, self.addresses.len()) {
                Some(index) if index != self.shard_index => {
                    // The gateway repeats a request that is lost.
                    let datagram = format!("{source}\n{request}");
                    _ = self
                        .socket
                        .send_to(datagram.as_bytes(), self.addresses[index]);
                }
                _ => ensure!(
                    (self.directory).forward_request(&number, (request.into(), source)),
                    "the platform called {number}, which the overflow policy has not answered"
                ),
            }
        }
        Ok(())
    }
}
