//! Keeps the clusters of one machine on separate loopback ports.
//!
//! The process that listens on a block's reservation port owns the whole block.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rand::seq::SliceRandom;
use rustix::io::FdFlags;

use crate::Host;
use crate::topology::{PORTS_PER_HOST, RESERVATION_PORT_OFFSET};

/// Below the RTP and ephemeral ports, so that no other socket takes a restarting node's port.
const PORT_RANGE: std::ops::Range<u16> = 2_000..10_000;
/// How long a supervisor that is exiting may take to release its reservation.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps other local clusters away from a cluster's ports until it is dropped.
#[derive(Debug, Default)]
pub struct PortReservation(Vec<TcpListener>);

impl PortReservation {
    /// Reserves the ports of the loopback hosts among `hosts`, or only those of `host_name`.
    /// Fails if another cluster has reserved them.
    pub fn reserve_hosts(hosts: &[Host], host_name: Option<&str>) -> Result<Self> {
        hosts
            .iter()
            .filter(|host| host.is_loopback() && host.has_listeners())
            .filter(|host| host_name.is_none_or(|name| host.name == name))
            .map(Self::bind_host)
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Listens on the reservation port of `host`, on which its supervisor serves HTTP.
    pub fn bind_host(host: &Host) -> Result<TcpListener> {
        let address = host.get_listen_address(RESERVATION_PORT_OFFSET);
        bind_until(address, Instant::now() + RELEASE_TIMEOUT).map_err(|error| match error.kind() {
            ErrorKind::AddrInUse => anyhow!(
                "host {}: `first_port` {} is in use by another cluster or host; stop that one, or choose other ports, as `kiln cluster up --calls C` does",
                host.name,
                host.first_port
            ),
            _ => anyhow!("host {}: cannot listen on {address}: {error}", host.name),
        })
    }

    /// Lets child processes inherit the reservation, which then lasts until they exit too.
    pub fn share_with_children(&self) -> Result<()> {
        for listener in &self.0 {
            rustix::io::fcntl_setfd(listener, FdFlags::empty())?;
        }
        Ok(())
    }

    /// Reserves a block of free ports and returns the first.
    pub(crate) fn reserve_block(&mut self) -> Result<u16> {
        let mut candidates: Vec<u16> = PORT_RANGE.step_by(PORTS_PER_HOST.into()).collect();
        candidates.shuffle(&mut rand::rng());
        let is_free = |port| {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
                && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
        };
        let try_block = |first_port: u16| {
            let reserved_port = first_port + RESERVATION_PORT_OFFSET;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, reserved_port)).ok()?;
            let mut other_ports =
                (first_port..first_port + PORTS_PER_HOST).filter(|port| *port != reserved_port);
            other_ports.all(is_free).then_some((first_port, listener))
        };
        let (first_port, listener) =
            candidates
                .into_iter()
                .find_map(try_block)
                .with_context(|| {
                    format!("no {PORTS_PER_HOST} consecutive ports are free in {PORT_RANGE:?}")
                })?;
        self.0.push(listener);
        Ok(first_port)
    }
}

fn bind_until(address: SocketAddr, deadline: Instant) -> std::io::Result<TcpListener> {
    loop {
        match TcpListener::bind(address) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}
