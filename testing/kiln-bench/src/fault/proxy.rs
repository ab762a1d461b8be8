//! A loopback TCP proxy that partitions and delays the traffic between nodes without privileges.
//!
//! A partition holds data and the end of the stream, and delivers both when it heals, as TCP's
//! retransmissions would.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use kiln_net::read_clock;
use kiln_protocol::Message;
use kiln_protocol::node::Hello;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::transport::{CarrierPath, PathDelay};

/// The carrier's name in rules, which no node has. Its traffic bypasses the proxy.
pub(crate) const CARRIER_NAME: &str = "carrier";

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Rule {
    /// Blocks what `names` send to any other node, and optionally what they receive.
    Partition {
        names: BTreeSet<String>,
        blocks_inbound: bool,
    },
    /// Blocks both directions between `names` and `peer`.
    PartitionFromPeer {
        names: BTreeSet<String>,
        peer: String,
    },
    /// Delays what `names` receive.
    Delay {
        names: BTreeSet<String>,
        delay: Duration,
    },
}

/// The condition of the traffic in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LinkState {
    /// Nothing is delivered.
    pub is_blocked: bool,
    /// Added to each delivery.
    pub delay: Duration,
}

fn evaluate_rules(rules: &[Rule], source: &str, destination: &str) -> LinkState {
    let mut state = LinkState::default();
    for rule in rules {
        match rule {
            Rule::Partition {
                names,
                blocks_inbound,
            } => {
                let is_outbound = names.contains(source);
                state.is_blocked |=
                    is_outbound != names.contains(destination) && (is_outbound || *blocks_inbound);
            }
            Rule::PartitionFromPeer { names, peer } => {
                state.is_blocked |= (names.contains(source) && destination == peer)
                    || (names.contains(destination) && source == peer);
            }
            Rule::Delay { names, delay } if names.contains(destination) => state.delay += *delay,
            Rule::Delay { .. } => {}
        }
    }
    state
}

pub(crate) struct Proxy {
    runtime: tokio::runtime::Runtime,
    rules: watch::Sender<Vec<Rule>>,
    path: CarrierPath,
}

impl Proxy {
    /// Every connection is delayed by `path`, whose uplink leads to the destination.
    pub(crate) fn start(path: CarrierPath) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .thread_name("fault-proxy")
            .enable_all()
            .build()?;
        Ok(Self {
            runtime,
            rules: watch::Sender::default(),
            path,
        })
    }

    /// Returns a new address that forwards to the node `destination` at `address`.
    ///
    /// Without `source`, each connection's `Hello` names it.
    pub(crate) fn add_route(
        &self,
        source: Option<&str>,
        destination: &str,
        address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let _context = self.runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(4096)?;
        let proxy_address = listener.local_addr()?;
        let (source, destination, rules) = (
            source.map(str::to_owned),
            destination.to_owned(),
            self.rules.subscribe(),
        );
        let path = self.path.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => drop(tokio::spawn(forward_connection(
                        stream,
                        source.clone(),
                        destination.clone(),
                        address,
                        rules.clone(),
                        path.clone(),
                    ))),
                    Err(error) => {
                        eprintln!("The fault proxy cannot accept a connection: {error}");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
        Ok(proxy_address)
    }

    pub(crate) fn get_link_state(&self, source: &str, destination: &str) -> LinkState {
        evaluate_rules(&self.rules.borrow(), source, destination)
    }

    /// Keeps `rule` in force while `wait` runs.
    pub(crate) fn with_rule(&self, rule: Rule, wait: impl FnOnce()) {
        self.rules.send_modify(|rules| rules.push(rule.clone()));
        wait();
        self.rules.send_modify(|rules| {
            let index = rules
                .iter()
                .position(|active| *active == rule)
                .expect("the rule was added above");
            rules.remove(index);
        });
    }
}

async fn forward_connection(
    mut client: TcpStream,
    source: Option<String>,
    destination: String,
    address: SocketAddr,
    mut rules: watch::Receiver<Vec<Rule>>,
    path: CarrierPath,
) -> io::Result<()> {
    let (source, mut prefix) = match source {
        Some(source) => (source, Vec::new()),
        None => {
            let length = client.read_u32_le().await?;
            let mut prefix = length.to_le_bytes().to_vec();
            (&mut client)
                .take(length.into())
                .read_to_end(&mut prefix)
                .await?;
            (Hello::decode(&prefix[4..])?.name, prefix)
        }
    };
    // A partition loses the handshake, so a connection that is abandoned during it never arrives.
    let is_open = |rules: &Vec<Rule>| {
        !evaluate_rules(rules, &source, &destination).is_blocked
            && !evaluate_rules(rules, &destination, &source).is_blocked
    };
    tokio::select! {
        biased;
        _ = rules.wait_for(is_open) => {}
        result = client.read_to_end(&mut prefix) => return result.map(drop),
    }
    let mut server = TcpStream::connect(address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    let results = tokio::join!(
        forward_stream(
            prefix.chain(client_reader),
            server_writer,
            &source,
            &destination,
            rules.clone(),
            &path.uplink
        ),
        forward_stream(
            server_reader,
            client_writer,
            &destination,
            &source,
            rules,
            &path.downlink
        ),
    );
    results.0.and(results.1)
}

async fn forward_stream(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    source: &str,
    destination: &str,
    mut rules: watch::Receiver<Vec<Rule>>,
    path_delay: &PathDelay,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel::<(Option<Instant>, Bytes)>(4096);
    let reader_rules = rules.clone();
    let read = async {
        let mut buffer = BytesMut::new();
        loop {
            if buffer.capacity() < 4096 {
                buffer.reserve(64 << 10);
            }
            // An empty chunk marks the end of the stream.
            let length = reader.read_buf(&mut buffer).await.unwrap_or(0);
            let now = read_clock();
            let delay = evaluate_rules(&reader_rules.borrow(), source, destination).delay
                + (path_delay.get_arrival_time(now) - now);
            let due = (!delay.is_zero()).then(|| Instant::now() + delay);
            if sender.send((due, buffer.split().freeze())).await.is_err() || length == 0 {
                return Ok(());
            }
        }
    };
    let write = async {
        while let Some((due, chunk)) = receiver.recv().await {
            if let Some(due) = due {
                tokio::time::sleep_until(due).await;
            }
            rules
                .wait_for(|rules| !evaluate_rules(rules, source, destination).is_blocked)
                .await
                .map_err(io::Error::other)?;
            if chunk.is_empty() {
                break;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::{Duration, Proxy, Rule};

    #[test]
    fn outbound_partition_holds_one_direction_until_it_heals() {
        let proxy = Proxy::start(Default::default()).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = proxy
            .add_route(Some("client"), "server", listener.local_addr().unwrap())
            .unwrap();
        let mut client = std::net::TcpStream::connect(address).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        let mut received = [0];
        proxy.with_rule(
            Rule::Partition {
                names: ["server".to_owned()].into(),
                blocks_inbound: false,
            },
            || {
                server.write_all(&[2]).unwrap();
                client.write_all(&[1]).unwrap();
                server.read_exact(&mut received).unwrap();
                assert_eq!(received, [1]);
                client
                    .set_read_timeout(Some(Duration::from_millis(100)))
                    .unwrap();
                assert!(client.read_exact(&mut received).is_err());
            },
        );
        client.set_read_timeout(None).unwrap();
        client.read_exact(&mut received).unwrap();
        assert_eq!(received, [2]);
    }
}
