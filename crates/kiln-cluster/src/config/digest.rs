//! Hashes of the settings, which show that hosts differ or that a node runs with old ones.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use kiln_protocol::node::Stage;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::ClusterConfig;
use crate::{NodeKind, NodeSpec, Port};

/// What a running node read from the cluster file when it started.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartupSettings {
    digest: String,
    pub zone: u32,
    host_address: String,
    public_ip: Option<IpAddr>,
    /// `None` for a worker.
    pub listen_address: Option<SocketAddr>,
    /// A worker's index and the number of its stage's workers in its zone, which select its
    /// controllers unless its supervisor follows membership.
    worker_subset: Option<[u32; 2]>,
}

impl StartupSettings {
    /// `digest` is the startup digest of the node's kind.
    pub fn new(config: &ClusterConfig, node: &NodeSpec, digest: String) -> Self {
        let has_listener = !matches!(node.kind, NodeKind::Worker { .. });
        let is_live = config.get_hosts_path(&node.host).exists();
        let zone_worker_count = config.topology.count_nodes(node.kind, Some(node.zone));
        let declared_host = config.get_file_topology().find_host(&node.host);
        Self {
            digest,
            public_ip: (declared_host.and_then(|host| host.public_ip))
                .filter(|_| node.kind == NodeKind::Gateway),
            zone: node.zone,
            worker_subset: (!has_listener && !is_live)
                .then_some([node.index_in_zone, zone_worker_count]),
            host_address: if has_listener {
                node.host_address.clone()
            } else {
                String::new()
            },
            listen_address: has_listener.then(|| node.get_listen_address(Port::Main)),
        }
    }
}

impl ClusterConfig {
    /// Hashes what must be equal in every host's file. It is too short to reveal a secret.
    pub fn compute_file_digest(&self) -> Result<u32> {
        let mut table = self.build_table()?;
        table.remove("data_directory");
        Ok(xxh3_64(table.to_string().as_bytes()) as u32)
    }

    /// Hashes each top-level key on which the hosts of a cluster must agree.
    pub(crate) fn compute_setting_digests(&self) -> Result<BTreeMap<String, u32>> {
        // The handshake checks the archive and the certificates. A host announces its own nodes.
        const UNSHARED_KEYS: [&str; 6] = [
            "archive",
            "calls",
            "data_directory",
            "discovery",
            "pool",
            "tls_directory",
        ];
        let table = Table::try_from(&self.settings)?.into_iter();
        let shared = table.filter(|(key, _)| !UNSHARED_KEYS.contains(&key.as_str()));
        Ok(shared
            .map(|(key, value)| (key, xxh3_64(value.to_string().as_bytes()) as u32))
            .collect())
    }

    /// Hashes all settings, with what their paths lead to on this host.
    pub(crate) fn compute_resolved_digest(&self) -> Result<u64> {
        Ok(self.hash_settings(&self.build_table()?).digest())
    }

    fn hash_settings(&self, table: &Table) -> Xxh3 {
        let mut hasher = Xxh3::new();
        hasher.update(table.to_string().as_bytes());
        hasher.update(self.get_data_path("").as_os_str().as_encoded_bytes());
        self.hash_named_files(table, &mut hasher);
        hasher
    }

    /// Hashes the settings and files that a node of `kind` reads only when it starts.
    pub(crate) fn compute_startup_digest(&self, kind: NodeKind) -> Result<String> {
        let mut table = self.build_table()?;
        let stores_callbacks =
            kind == NodeKind::Gateway && self.settings.overflow.contains_key("callback");
        table
            .retain(|key, _| is_read_at_startup(kind, key) || stores_callbacks && key == "archive");
        let dialogue = match kind {
            // It holds the fixed prompts of each language.
            NodeKind::Controller => self.settings.claims.language.clone(),
            NodeKind::Worker {
                stage: Stage::Reasoning,
            } => self.settings.claims.build_dialogue_table(),
            _ => Table::new(),
        };
        table.extend((!dialogue.is_empty()).then(|| ("claims".into(), dialogue.into())));
        table.extend(self.settings.list_speech_settings(kind));
        let mut hasher = self.hash_settings(&table);
        if is_read_at_startup(kind, "claims") {
            hasher.update(&self.settings.get_claims_concurrency_limit().to_le_bytes());
            let tool = NodeKind::Worker { stage: Stage::Tool };
            hasher.update(
                &self
                    .get_file_topology()
                    .count_nodes(tool, None)
                    .to_le_bytes(),
            );
            hasher.update(self.get_claims_url().unwrap_or_default().as_bytes());
        }
        if kind == NodeKind::Gateway && self.has_direct_stream_copies() {
            for node in self
                .get_file_topology()
                .list_nodes()
                .iter()
                .filter(|node| node.kind == kind)
            {
                hasher.update(
                    format!("{} {}\n", node.name, node.get_address(Port::Twilio)).as_bytes(),
                );
            }
        }
        if let Some(token) = self
            .settings
            .console
            .get("metrics_token")
            .filter(|_| kind.is_member())
        {
            hasher.update(token.to_string().as_bytes());
        }
        if let (NodeKind::Log { .. }, Some(days)) =
            (kind, self.settings.console.get("retention_days"))
        {
            hasher.update(days.to_string().as_bytes());
        }
        for key in ["webhook_url", "webhook_secret"] {
            if let (NodeKind::Controller, Some(value)) = (kind, self.settings.console.get(key)) {
                hasher.update(value.to_string().as_bytes());
            }
        }
        Ok(format!("{:016x}", hasher.digest()))
    }

    /// Returns whether a gateway tells Twilio the other gateways' addresses.
    fn has_direct_stream_copies(&self) -> bool {
        self.settings.gateway.get("twilio").is_some_and(|twilio| {
            twilio.get("redundant_stream") == Some(&Value::Boolean(true))
                && twilio.get("stream_url").is_none()
        })
    }

    /// Records the settings that `node` starts with, for `kiln cluster reload`.
    pub fn save_startup_settings(&self, node: &NodeSpec) -> Result<()> {
        let settings = StartupSettings::new(self, node, self.compute_startup_digest(node.kind)?);
        let path = self.get_data_path(&format!("run/{}.settings", node.name));
        Ok(std::fs::write(path, toml::to_string(&settings)?)?)
    }

    /// The inner result is `None` if another release started the node.
    pub(crate) fn load_startup_settings(&self, name: &str) -> Option<Option<StartupSettings>> {
        let text = std::fs::read_to_string(self.get_data_path(&format!("run/{name}.settings")));
        Some(toml::from_str(&text.ok()?).ok())
    }

    /// An unreadable file counts as empty. The role that needs it reports the error.
    fn hash_named_files(&self, table: &Table, hasher: &mut Xxh3) {
        for (key, value) in table {
            let paths = match value {
                Value::Table(table) => {
                    self.hash_named_files(table, hasher);
                    continue;
                }
                Value::Array(values) => {
                    (values.iter().filter_map(Value::as_table))
                        .for_each(|table| self.hash_named_files(table, hasher));
                    continue;
                }
                Value::String(path) if key.ends_with("_file") || key == "profile" => {
                    vec![path.into()]
                }
                Value::String(path) if key == "tls_directory" => {
                    kiln_net::Tls::list_files(path.as_ref()).to_vec()
                }
                Value::String(path) if key == "directory" => {
                    hasher.update(
                        self.resolve_path(path.as_ref())
                            .as_os_str()
                            .as_encoded_bytes(),
                    );
                    continue;
                }
                _ => continue,
            };
            for path in paths {
                hasher.update(&std::fs::read(self.resolve_path(&path)).unwrap_or_default());
            }
        }
    }
}

/// Returns whether a change of the top-level `key` needs a new process of `kind`.
fn is_read_at_startup(kind: NodeKind, key: &str) -> bool {
    use NodeKind::*;
    match key {
        // The supervisor restarts it at every reload.
        _ if kind == Console => false,
        "calls" | "host" | "pool" | "discovery" | "console" => false,
        "gateway" | "overflow" => kind == Gateway,
        "agent" => matches!(
            kind,
            Controller
                | Worker {
                    stage: Stage::Reasoning | Stage::Tool
                }
        ),
        // `compute_startup_digest` adds what each node reads of these.
        "asr" | "tts" => false,
        "desk" => matches!(kind, Controller | Gateway),
        "controller" => kind == Controller,
        "log" => matches!(kind, Log { .. }),
        "archive" => matches!(
            kind,
            Log { .. } | Controller | Worker { stage: Stage::Tool }
        ),
        // A controller keeps the fixed prompts that the `tts` workers have synthesized.
        "models" => matches!(kind, Gateway | Controller | Worker { .. }),
        "speech" => matches!(kind, Gateway | Worker { .. }),
        "worker" | "profile" => matches!(kind, Worker { .. }),
        "claims" | "claims_server" => matches!(kind, ClaimsServer | Worker { stage: Stage::Tool }),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_restarts_for_another_gateways_address_only_if_it_names_that_to_twilio() {
        for has_copies in [false, true] {
            let [before, after] = ["192.0.2.11", "192.0.2.99"].map(|address| {
                let text =
                    include_str!("../../../../deploy/cluster.toml").replace("192.0.2.11", address);
                let text = format!("{text}\n[gateway.twilio]\nredundant_stream = {has_copies}");
                let config = ClusterConfig {
                    settings: toml::from_str(&text).unwrap(),
                    topology: toml::from_str(&text).unwrap(),
                    ..Default::default()
                };
                config.compute_startup_digest(NodeKind::Gateway).unwrap()
            });
            assert_eq!(before != after, has_copies);
        }
    }

    #[test]
    fn controller_restarts_for_other_models_because_it_holds_their_prompts() {
        let [before, after] = ["", "models = 'speech'"].map(|text| {
            let config = ClusterConfig {
                settings: toml::from_str(text).unwrap(),
                ..Default::default()
            };
            config.compute_startup_digest(NodeKind::Controller).unwrap()
        });
        assert_ne!(before, after);
    }
}
