//! Finds the replicas: a declared group's among the cluster's seeds, and a pool's in the group table.

use std::sync::{Arc, Mutex};

use kiln_archive::{Archive, Error, GroupTable};
use kiln_net::ClusterAccess;

use super::client::ReplicaClient;
use crate::groups::{has_formed, may_hold_calls};
use crate::{FIRST_POOL_GROUP, ReplicaId};

pub(super) struct ReplicaDirectory {
    cluster: ClusterAccess,
    seeds: Vec<Arc<ReplicaClient>>,
    /// The latest table, and the replicas of its groups that may hold calls.
    pooled: Mutex<(GroupTable, Vec<Arc<ReplicaClient>>)>,
}

impl ReplicaDirectory {
    pub fn new(cluster: &ClusterAccess) -> Self {
        let seeds = cluster.seeds.iter().filter_map(|member| {
            Some(ReplicaClient::new(
                ReplicaId::from_member(member)?,
                &member.address,
                cluster,
            ))
        });
        Self {
            cluster: cluster.clone(),
            seeds: seeds.collect(),
            pooled: Mutex::default(),
        }
    }

    pub fn has_seed(&self, group: u16) -> bool {
        self.seeds.iter().any(|replica| replica.id.group == group)
    }

    /// Lists the replicas that may hold calls now, of `group` or of all groups.
    pub fn list_replicas(
        &self,
        archive: &Archive,
        group: Option<u16>,
    ) -> Result<Vec<Arc<ReplicaClient>>, Error> {
        let mut replicas = self.seeds.clone();
        if group.is_none_or(|group| group >= FIRST_POOL_GROUP) {
            let lock_pooled = || self.pooled.lock().expect("no holder panics");
            let mut table = lock_pooled().0.clone();
            archive.refresh_group_table(&mut table)?;
            let mut pooled = lock_pooled();
            if table.version > pooled.0.version {
                pooled.1 = self.connect_replicas(&table, &pooled.1);
                pooled.0 = table;
            }
            replicas.retain(|replica| !has_formed(&pooled.0, replica.id.group));
            replicas.extend_from_slice(&pooled.1);
        }
        replicas.retain(|replica| group.is_none_or(|group| group == replica.id.group));
        Ok(replicas)
    }

    /// A slot without a process has an empty address, which never answers.
    fn connect_replicas(
        &self,
        table: &GroupTable,
        previous: &[Arc<ReplicaClient>],
    ) -> Vec<Arc<ReplicaClient>> {
        let groups = table.groups.iter().filter(|group| may_hold_calls(group));
        let slots = groups.flat_map(|group| {
            (group.slots.iter().zip(0..)).map(|(entry, slot)| {
                (
                    ReplicaId {
                        group: group.number as u16,
                        slot,
                    },
                    &entry.address,
                )
            })
        });
        slots
            .map(|(id, address)| {
                let known = previous
                    .iter()
                    .find(|replica| replica.id == id && replica.address == *address);
                known
                    .cloned()
                    .unwrap_or_else(|| ReplicaClient::new(id, address, &self.cluster))
            })
            .collect()
    }
}
