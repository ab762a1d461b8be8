//! Divides the shared limits among the nodes.

use super::{NodeKind, NodeSpec, Topology};

/// A node's position among the nodes that do the same work. Besides addresses, this is all that its
/// settings take from the other hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The nodes of its kind, or for a log replica the groups. At least 1.
    pub peer_count: u32,
    /// The nodes of its kind in its zone.
    pub zone_peer_count: u32,
    /// Its index among those.
    pub index_in_zone: u32,
}

impl Topology {
    /// Counts the nodes of `kind`, in `zone` or in all zones.
    pub fn count_nodes(&self, kind: NodeKind, zone: Option<u32>) -> u32 {
        let hosts = (self.hosts.iter()).filter(|host| zone.is_none_or(|zone| host.zone == zone));
        hosts.map(|host| host.count_nodes(kind)).sum()
    }

    /// Returns the share of `node`.
    pub fn compute_share(&self, node: &NodeSpec) -> Share {
        let peer_count = match node.kind {
            NodeKind::Log { .. } => self.list_log_groups().len() as u32,
            kind => self.count_nodes(kind, None),
        };
        Share {
            peer_count: peer_count.max(1),
            zone_peer_count: self.count_nodes(node.kind, Some(node.zone)),
            index_in_zone: node.index_in_zone,
        }
    }
}
