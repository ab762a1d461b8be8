//! The systems that can answer the calls.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_bench::script::ScriptListener;
use kiln_bench::spoken::{Caller, Clause, SpokenCall, play_cluster_call, play_spoken_call};
use kiln_bench::target::TransportKind;
use kiln_bench::transport::{Endpoints, GatewayAddress};
use kiln_claims::api::{Claim, LedgerEntry, LedgerEvent};
use kiln_cluster::{LocalCluster, LocalOptions, ModelKind, Override};
use kiln_protocol::CallId;

pub enum Platform {
    Kiln(Box<LocalCluster>),
    Pipecat(Pipecat),
}

/// Processes of `pipecat_bot.spoken`, which write each call's clauses and payments to files.
pub struct Pipecat {
    processes: Vec<Child>,
    addresses: Vec<GatewayAddress>,
    directory: tempfile::TempDir,
}

impl Drop for Pipecat {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn get_program_path() -> PathBuf {
    std::env::var_os("KILN_BIN")
        .unwrap_or_else(|| env!("CARGO_BIN_EXE_kiln").into())
        .into()
}

fn find_offer_policy(ledger: &[LedgerEntry], offer_id: &str) -> Option<String> {
    ledger.iter().find_map(|entry| {
        let LedgerEvent::Applied(response) = &entry.event else {
            return None;
        };
        let claim: Claim = serde_json::from_str(&response.body).ok()?;
        (claim.offer?.offer_id == offer_id).then_some(claim.policy_number)
    })
}

/// Returns the rest of each line of a Pipecat call's file that starts with `prefix`.
fn read_lines(directory: &Path, call_id: CallId, prefix: &str) -> Result<Vec<String>> {
    let text = std::fs::read_to_string(directory.join(call_id.to_string()))?;
    let lines = text.lines().filter_map(|line| line.strip_prefix(prefix));
    Ok(lines.map(String::from).collect())
}

fn parse_clause(line: String) -> Result<Clause> {
    let (duration_ms, text) = line.split_once(' ').context("a clause has no duration")?;
    Ok(Clause {
        text: text.into(),
        duration: Duration::from_millis(duration_ms.parse()?),
    })
}

impl Platform {
    pub fn start_kiln(call_count: u32, seed: u64, overrides: &[Override]) -> Result<Self> {
        let cluster = LocalCluster::start(&LocalOptions {
            calls: call_count,
            models: Some(ModelKind::Speech),
            seed: Some(seed),
            has_gateways: true,
            // The calls start together, so they also reach the claims system together.
            claims_server: toml::Table::from_iter([("max_in_flight".into(), call_count.into())]),
            overrides: overrides.to_vec(),
            program: Some(get_program_path()),
            ..LocalOptions::default()
        })?;
        Ok(Self::Kiln(Box::new(cluster)))
    }

    /// Starts a process for each core, because one uses little more than that.
    pub fn start_pipecat(python_path: &Path) -> Result<Self> {
        let mut pipecat = Pipecat {
            processes: Vec::new(),
            addresses: Vec::new(),
            directory: tempfile::tempdir()?,
        };
        for _ in 0..std::thread::available_parallelism()?.get() {
            let process = Command::new(std::path::absolute(python_path)?)
                .args(["-m", "pipecat_bot.spoken"])
                .args([&get_program_path(), pipecat.directory.path()])
                .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../benches"))
                .stdout(Stdio::piped())
                .spawn()?;
            pipecat.processes.push(process);
        }
        for process in &mut pipecat.processes {
            let mut line = String::new();
            BufReader::new(process.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
            pipecat.addresses.push(GatewayAddress {
                address: line.trim().parse().context("Pipecat did not start")?,
                name: line,
                zone: 0,
                link: Default::default(),
            });
        }
        Ok(Self::Pipecat(pipecat))
    }

    pub fn read_cpu_seconds(&self) -> Result<f64> {
        let mut total = 0.0;
        match self {
            Self::Kiln(local) => {
                for node in &local.cluster.nodes {
                    let path =
                        (local.cluster.config).get_data_path(&format!("run/{}.pid", node.name));
                    let pid = std::fs::read_to_string(path)?.trim().parse()?;
                    total += kiln_cluster::read_cpu_seconds(pid);
                }
            }
            Self::Pipecat(pipecat) => {
                for process in &pipecat.processes {
                    total += kiln_cluster::read_cpu_seconds(process.id());
                }
            }
        }
        Ok(total)
    }

    /// Plays the run's call `index`. Returns it and the policy of each of its payments.
    pub fn play_call(
        &self,
        index: usize,
        caller: Caller,
        listener: &mut impl ScriptListener,
    ) -> Result<(SpokenCall, Vec<String>)> {
        match self {
            Self::Kiln(local) => {
                let (call, ledger) =
                    play_cluster_call(&local.cluster, TransportKind::Sip, caller, listener)?;
                let payments = ledger.iter().filter_map(LedgerEntry::parse_payment);
                let policies = payments.map(|payment| {
                    find_offer_policy(&ledger, &payment.offer_id).unwrap_or_default()
                });
                Ok((call, policies.collect()))
            }
            Self::Pipecat(pipecat) => {
                let address = pipecat.addresses[index % pipecat.addresses.len()].clone();
                let endpoints = Endpoints::Twilio(vec![address], Default::default());
                let directory = pipecat.directory.path().to_owned();
                let reader = Arc::new(move |call_id| {
                    (read_lines(&directory, call_id, "clause ")?
                        .into_iter()
                        .map(parse_clause))
                    .collect()
                });
                let call = play_spoken_call(&endpoints, reader, caller, listener)?;
                let policies = read_lines(pipecat.directory.path(), call.call_id, "paid ")?;
                Ok((call, policies))
            }
        }
    }

    /// Returns the platform's own account of a call.
    pub fn describe_call(&self, call_id: CallId) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Kiln(local) => {
                let mut command = Command::new(get_program_path());
                command.args(["calls", "show", &call_id.to_string(), "--config"]);
                command.arg(&local.cluster.config.path).output()?.stdout
            }
            Self::Pipecat(pipecat) => {
                std::fs::read(pipecat.directory.path().join(call_id.to_string()))?
            }
        })
    }
}
