//! Decides whether two processes may talk: they need a common protocol version and one cluster.

use kiln_protocol::PROTOCOL_VERSION;
use kiln_protocol::node::{ClusterId, Hello, Role, Service};

/// The oldest version that the nodes of one cluster speak to each other.
const MIN_CLUSTER_VERSION: u32 = 2;

/// Returns the oldest protocol version that this build speaks to a `role` on `service`.
///
/// The protocols of native clients and workers are public, and have only grown since version 1.
pub(crate) fn get_min_version(service: Service, role: Role) -> u32 {
    match (service, role) {
        (Service::Ingest, Role::Client)
        | (Service::Worker | Service::Directory | Service::Status, _) => 1,
        _ => MIN_CLUSTER_VERSION,
    }
}

/// Returns the version to speak with the sender of `hello`, or the reason to refuse it.
pub(crate) fn negotiate_version(
    hello: &Hello,
    cluster_id: Option<&ClusterId>,
) -> Result<u32, String> {
    if let Some((peer, own)) = hello.cluster_id.as_ref().zip(cluster_id)
        && !is_same_cluster(peer, own)
    {
        return Err(format!(
            "{:?} belongs to another cluster: its archive is {}, and the listener's is {}. Check the hosts' addresses in both cluster files",
            hello.name,
            format_archive(peer),
            format_archive(own)
        ));
    }
    let min_version = get_min_version(hello.service(), hello.role());
    let peer_min_version = hello.min_protocol_version.unwrap_or(hello.protocol_version);
    let version = hello.protocol_version.min(PROTOCOL_VERSION);
    if version < min_version.max(peer_min_version) {
        return Err(format!(
            "{:?} is an incompatible build: it speaks protocol versions {peer_min_version} to {}, and the listener {min_version} to {PROTOCOL_VERSION}. The changelog has the upgrade steps",
            hello.name, hello.protocol_version
        ));
    }
    Ok(version)
}

/// Ids take precedence, because one path can hold different mounts, and one mount different paths.
pub fn is_same_cluster(left: &ClusterId, right: &ClusterId) -> bool {
    match left.archive_id.zip(right.archive_id) {
        Some((left, right)) => left == right,
        None => left.archive_location == right.archive_location,
    }
}

fn format_archive(cluster_id: &ClusterId) -> String {
    match cluster_id.archive_id {
        Some(id) => format!("{:?} with id {id:016x}", cluster_id.archive_location),
        None => format!("{:?}", cluster_id.archive_location),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_common_version_is_selected() {
        for (service, role, min_version, max_version, expected) in [
            (Service::Ingest, Role::Client, None, 1, Some(1)),
            (Service::Worker, Role::Worker, None, 1, Some(1)),
            (Service::Ingest, Role::Gateway, None, 1, None),
            (Service::Log, Role::Controller, None, 1, None),
            (Service::Gossip, Role::Log, None, 1, None),
            (Service::Log, Role::Controller, Some(2), 2, Some(2)),
            (Service::Log, Role::Log, Some(1), 99, Some(PROTOCOL_VERSION)),
            (Service::Log, Role::Log, Some(98), 99, None),
            (Service::Worker, Role::Worker, None, 0, None),
        ] {
            let hello = Hello {
                service: service.into(),
                role: role.into(),
                min_protocol_version: min_version,
                protocol_version: max_version,
                ..Hello::default()
            };
            assert_eq!(negotiate_version(&hello, None).ok(), expected, "{hello:?}");
        }
    }
}
