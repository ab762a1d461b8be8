//! What a node needs to know at start.

use std::net::SocketAddr;

use kiln_protocol::node::{ClusterId, Member, Role};

use crate::Tls;

/// The addresses and credentials that reach a cluster.
#[derive(Clone, Debug, Default)]
pub struct ClusterAccess {
    /// The members known in advance. Gossip supplies the rest.
    pub seeds: Vec<Member>,
    /// Required unless the whole cluster is on loopback addresses.
    pub tls: Option<Tls>,
    /// Processes with different ids refuse each other.
    pub id: Option<ClusterId>,
}

/// A node's identity and addresses.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// This node. An empty `address` is replaced with the listener's.
    pub member: Member,
    /// The address to listen on. A node that listens also gossips; any other follows a seed's member list.
    pub listen: Option<SocketAddr>,
    /// The cluster to join.
    pub cluster: ClusterAccess,
}

impl NodeOptions {
    /// Creates the options of a client, which only opens connections.
    pub fn for_client(name: &str, zone: u32, cluster: ClusterAccess) -> Self {
        let member = Member {
            name: name.to_owned(),
            role: Role::Client.into(),
            zone,
            ..Member::default()
        };
        Self {
            member,
            listen: None,
            cluster,
        }
    }
}
