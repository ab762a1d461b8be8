//! A reader's requests to the replicas.

use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiln_net::{BlockingConnection, ClusterAccess};
use kiln_protocol::CallId;
use kiln_protocol::node::Service;

use crate::fragments::Assembler;
use crate::wire::{Body, Fetch, ListCalls, Message, decode_message, encode_control};
use crate::{ProtocolError, REPLICA_COUNT, ReplicaId};

/// A request that is unanswered for this long is followed by a ping, and fails if that is too.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait for a replica that answers pings. A new request would only queue again.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(60);
/// How long a quorum waits for the third replica, which may hold the agent's latest audio.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);

/// The replies to one request, in the order of their arrival.
pub(super) struct Answers {
    pub replies: Vec<(Arc<ReplicaClient>, Body)>,
    /// The groups whose replies may lack committed entries.
    pub unavailable_groups: Vec<u16>,
}

/// Counts the replies of one group.
#[derive(Default)]
struct ReplyCounts {
    total_count: usize,
    complete_count: usize,
}

impl ReplyCounts {
    fn add_reply(&mut self, is_incomplete: bool) {
        self.total_count += 1;
        self.complete_count += usize::from(!is_incomplete);
    }

    /// Whether the replies hold every committed entry. At most one replica has lost any.
    fn has_quorum(&self) -> bool {
        self.complete_count > REPLICA_COUNT / 2 || self.total_count >= REPLICA_COUNT
    }
}

/// Sends `request` to all `replicas` at once, and waits until each group has a quorum or cannot get one.
pub(super) fn ask_quorums(
    replicas: &[Arc<ReplicaClient>],
    request: Body,
) -> Result<Answers, ProtocolError> {
    let (sender, receiver) = channel();
    let mut pending_groups = BTreeMap::new();
    for replica in replicas {
        pending_groups.insert(replica.id.group, ReplyCounts::default());
        let (replica, request, sender) = (replica.clone(), request.clone(), sender.clone());
        std::thread::spawn(move || drop(sender.send((replica.send_request(request), replica))));
    }
    drop(sender);
    let mut replies = Vec::new();
    while let Some((result, replica)) = match pending_groups.is_empty() {
        true => receiver.recv_timeout(STRAGGLER_TIMEOUT).ok(),
        false => receiver.recv().ok(),
    } {
        let Some(reply) = result? else { continue };
        if let Some(counts) = pending_groups.get_mut(&replica.id.group) {
            counts.add_reply(match &reply {
                Body::CallList(list) => list.is_incomplete(),
                Body::FetchReply(reply) => reply.is_incomplete(),
                _ => return Err(ProtocolError::Unexpected),
            });
        }
        pending_groups.retain(|_, counts| !counts.has_quorum());
        replies.push((replica, reply));
    }
    Ok(Answers {
        replies,
        unavailable_groups: pending_groups.into_keys().collect(),
    })
}

pub(super) struct ReplicaClient {
    pub id: ReplicaId,
    pub address: String,
    cluster: ClusterAccess,
    idle_connections: Mutex<Vec<BlockingConnection>>,
}

impl ReplicaClient {
    pub fn new(id: ReplicaId, address: &str, cluster: &ClusterAccess) -> Arc<Self> {
        Arc::new(Self {
            id,
            address: address.to_owned(),
            cluster: cluster.clone(),
            idle_connections: Mutex::default(),
        })
    }

    /// Returns `None` if the replica does not answer.
    pub fn send_request(&self, mut request: Body) -> Result<Option<Body>, ProtocolError> {
        if self.address.is_empty() {
            return Ok(None);
        }
        if let Body::Fetch(Fetch { group, .. }) | Body::ListCalls(ListCalls { group, .. }) =
            &mut request
        {
            *group = Some(self.id.group.into());
        }
        let request = encode_control(request);
        loop {
            let pooled_connection = self.lock_connections().pop();
            let was_pooled = pooled_connection.is_some();
            let result = pooled_connection
                .map_or_else(
                    || BlockingConnection::open(&self.address, Service::Log, &self.cluster),
                    Ok,
                )
                .and_then(|connection| self.exchange_messages(connection, &request));
            match result {
                Ok(reply) => return reply.map(Some),
                // The replica may have restarted while the connection was idle.
                Err(kiln_net::Error::Disconnected { .. }) if was_pooled => {}
                Err(error) => {
                    tracing::debug!(replica = %self.id, %error, "log replica did not answer");
                    return Ok(None);
                }
            }
        }
    }

    fn exchange_messages(
        &self,
        mut connection: BlockingConnection,
        request: &Bytes,
    ) -> Result<Result<Body, ProtocolError>, kiln_net::Error> {
        let ping_id = CallId::new(0, self.id.group, 0);
        let deadline = Instant::now() + MAX_REQUEST_DURATION;
        let (mut assembler, mut is_ping_pending) = (Assembler::default(), false);
        connection.send_bytes(request.clone());
        loop {
            let message = match connection.receive_bytes(PING_INTERVAL) {
                Err(kiln_net::Error::Timeout { .. })
                    if !is_ping_pending && Instant::now() < deadline =>
                {
                    is_ping_pending = true;
                    let ping = Fetch {
                        call_id: ping_id,
                        ..Default::default()
                    };
                    connection.send_bytes(encode_control(Body::Fetch(ping)));
                    continue;
                }
                result => result?,
            };
            let Some(message) = assembler.push_message(message).transpose() else {
                continue;
            };
            match message.and_then(decode_message) {
                Ok(Message::Control(Body::FetchReply(reply)))
                    if is_ping_pending && reply.call_id == ping_id =>
                {
                    is_ping_pending = false;
                }
                Ok(Message::Control(reply)) => {
                    self.lock_connections()
                        .extend((!is_ping_pending).then_some(connection));
                    return Ok(Ok(reply));
                }
                result => return Ok(result.and(Err(ProtocolError::Unexpected))),
            }
        }
    }

    fn lock_connections(&self) -> MutexGuard<'_, Vec<BlockingConnection>> {
        self.idle_connections
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
