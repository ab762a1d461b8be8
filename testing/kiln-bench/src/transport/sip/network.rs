//! The sockets, gateways and event queue that calls and their recording sessions share.

use std::net::SocketAddr;

use super::media::MediaSockets;
use super::message::{Dialog, build_tail};
use crate::transport::balancer::Balancer;
use crate::transport::carrier::EventQueue;
use crate::transport::delayed_socket::DelayedSocket;

pub(super) struct Network {
    pub signalling: DelayedSocket,
    pub local_address: SocketAddr,
    pub media: MediaSockets,
    pub balancer: Balancer,
    pub events: EventQueue,
}

impl Network {
    /// A failed send is a lost datagram, which one side retransmits.
    pub fn send_datagram(&self, text: &str, destination: SocketAddr) {
        if self.balancer.find_link(destination).can_send() {
            let _ = self.signalling.send_to(text.as_bytes(), destination);
        }
    }

    /// Sends a request without optional headers or a body.
    pub fn send_plain_request(&self, dialog: &Dialog, method: &str, transaction: &str) {
        let head = dialog.build_request_head(method, transaction, self.local_address);
        self.send_datagram(&(head + &build_tail(None)), dialog.peer);
    }
}
