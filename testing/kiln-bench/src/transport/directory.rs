//! Routes the platform's outbound calls to the generator thread that plays the called person.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Mutex, mpsc};

use rustc_hash::FxHashMap;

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

    /// Returns whether a thread has `number`.
    pub fn forward_request(&self, number: &str, request: T) -> bool {
        let senders = self.0.lock().expect("no holder of the lock panics");
        (senders.get(number)).is_some_and(|sender| sender.send(request).is_ok())
    }
}

/// A datagram and its source.
pub(super) type Datagram = (Vec<u8>, SocketAddr);

/// The loopback port to which a local cluster's gateways send their outbound INVITEs.
#[derive(Debug)]
pub struct OutboundTrunk {
    pub(super) socket: UdpSocket,
    pub(super) directory: Directory<Datagram>,
}

impl OutboundTrunk {
    pub(crate) fn bind() -> std::io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket,
            directory: Directory::default(),
        })
    }

    pub(crate) fn build_uri(&self) -> std::io::Result<String> {
        Ok(format!("sip:{}", self.socket.local_addr()?))
    }
}
