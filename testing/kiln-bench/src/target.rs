//! Access to the cluster under test: its entry points, call logs and ledger.

use std::net::ToSocketAddrs;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiln_archive::Archive;
use kiln_check::{ClusterChecker, Findings, ScanSettings};
use kiln_claims::ClaimsClient;
use kiln_claims::api::{LedgerEntry, LedgerFilter};
use kiln_cluster::{Cluster, NodeKind, NodeSpec, Port};
use kiln_log::LogReader;
use kiln_protocol::node::Role;
use serde::{Deserialize, Serialize};

use crate::Shard;
use crate::transport::{Endpoints, GatewayAddress, TwilioAccount, select_gateways};

/// Time that the platform has to finish its calls after the last hang-up.
pub(crate) const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);
const GATEWAY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(60);
const LEDGER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The protocol that callers use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum TransportKind {
    /// The native client library, straight to the controllers
    #[default]
    Ingest,
    /// Twilio Media Streams, through the gateways
    Twilio,
    /// SIP and RTP over UDP, through the gateways
    Sip,
}

/// Fails unless a controller of `cluster` is ready.
pub fn check_running(cluster: &Cluster) -> Result<()> {
    let status = cluster.fetch_status()?;
    ensure!(
        status
            .members
            .values()
            .any(|node| node.member.role() == Role::Controller && node.is_ready),
        "the cluster of {} has no ready controller; see `kiln cluster status`",
        cluster.config.path.display()
    );
    Ok(())
}

/// Finds the addresses and credentials that `shard` uses for `transport` in the cluster file.
pub fn find_endpoints(
    cluster: &Cluster,
    transport: TransportKind,
    shard: Shard,
) -> Result<Endpoints> {
    let gateways = match cluster.config.settings.pools.is_empty() {
        true => select_gateways(&list_gateways(cluster, transport)?, shard),
        false => follow_gateways(cluster, transport)?,
    };
    Ok(match transport {
        TransportKind::Ingest => Endpoints::Ingest(cluster.access.clone()),
        TransportKind::Sip => Endpoints::Sip(gateways),
        TransportKind::Twilio => Endpoints::Twilio(gateways, load_twilio_account(cluster)?),
    })
}

/// Returns the ready gateways. While one of them is in use, a thread follows the cluster's list, as a dispatcher does.
fn follow_gateways(cluster: &Cluster, transport: TransportKind) -> Result<Vec<GatewayAddress>> {
    let mut config = cluster.config.clone();
    let gateways = list_gateways(cluster, transport)?;
    let publication = Arc::new(Mutex::new(Arc::from(resolve_gateways(
        &config.topology.build_gateway_rotation(),
        transport,
    )?)));
    for gateway in &gateways {
        gateway
            .link
            .publication
            .get_or_init(|| Arc::clone(&publication));
    }
    std::thread::spawn(move || {
        while Arc::strong_count(&publication) > 1 {
            let result = (config.refresh_hosts()).and_then(|()| {
                resolve_gateways(&config.topology.build_gateway_rotation(), transport)
            });
            match result {
                Ok(gateways) => {
                    *publication.lock().unwrap_or_else(PoisonError::into_inner) = gateways.into()
                }
                Err(error) => eprintln!("Keeping the last list of gateways: {error:#}"),
            }
            std::thread::sleep(GATEWAY_POLL_INTERVAL);
        }
    });
    Ok(gateways)
}

/// Lists the listener of every gateway for `transport`.
pub(crate) fn list_gateways(
    cluster: &Cluster,
    transport: TransportKind,
) -> Result<Vec<GatewayAddress>> {
    resolve_gateways(&cluster.nodes, transport)
}

pub(crate) fn resolve_gateways(
    nodes: &[NodeSpec],
    transport: TransportKind,
) -> Result<Vec<GatewayAddress>> {
    let port = match transport {
        TransportKind::Ingest => return Ok(Vec::new()),
        TransportKind::Sip => Port::Sip,
        TransportKind::Twilio => Port::Twilio,
    };
    let gateways = nodes
        .iter()
        .filter(|node| node.kind == NodeKind::Gateway)
        .map(|node| {
            let text = node.get_address(port);
            let address = text
                .to_socket_addrs()
                .ok()
                .and_then(|mut addresses| addresses.next());
            Ok(GatewayAddress {
                name: node.name.clone(),
                zone: node.zone,
                address: address.with_context(|| {
                    format!("cannot resolve {text}, the address of {}", node.name)
                })?,
                link: Default::default(),
            })
        });
    gateways.collect()
}

fn load_twilio_account(cluster: &Cluster) -> Result<TwilioAccount> {
    let get_setting = |key| {
        cluster
            .config
            .settings
            .gateway
            .get("twilio")?
            .get(key)?
            .as_str()
    };
    let Some(path) = get_setting("auth_token_file") else {
        return Ok(TwilioAccount::default());
    };
    let path = cluster.config.resolve_path(path.as_ref());
    let auth_token = std::fs::read_to_string(&path).with_context(|| {
        format!(
            "cannot read gateway.twilio.auth_token_file {}",
            path.display()
        )
    })?;
    Ok(TwilioAccount {
        auth_token: Some(auth_token.trim().to_owned()),
        api: None,
        public_url: get_setting("public_url").map(|url| url.trim_end_matches('/').to_owned()),
    })
}

/// Opens a reader of the cluster's live and archived calls.
pub fn open_log_reader(cluster: &Cluster) -> Result<LogReader> {
    Ok(LogReader::new(
        &cluster.access,
        Archive::open(&cluster.config.load_archive_settings()?)?,
    ))
}

/// Reads the ledger entries that the check of `findings` needs.
pub fn read_ledger(cluster: &Cluster, findings: &Findings) -> Result<Vec<LedgerEntry>> {
    search_ledger(cluster, &findings.build_ledger_filter())
}

/// Returns a client of the claims system, and a runtime for its requests.
pub(crate) fn connect_claims(cluster: &Cluster) -> Result<(ClaimsClient, tokio::runtime::Runtime)> {
    let client = ClaimsClient::new(
        &cluster.config.get_claims_url()?,
        cluster.config.settings.claims.token.clone(),
    )?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    Ok((client, runtime))
}

/// Reads the ledger entries that match `filter`. Retries errors for up to 60 s.
pub(crate) fn search_ledger(cluster: &Cluster, filter: &LedgerFilter) -> Result<Vec<LedgerEntry>> {
    let (client, runtime) = connect_claims(cluster)?;
    let search = async {
        loop {
            match client
                .search_ledger(filter)
                .await
                .context("cannot read the claims ledger")
            {
                Ok(entries) => return entries,
                Err(error) => eprintln!("Retrying: {error:#}"),
            }
            tokio::time::sleep(LEDGER_RETRY_INTERVAL).await;
        }
    };
    runtime
        .block_on(async { tokio::time::timeout(LEDGER_TIMEOUT, search).await })
        .with_context(|| format!("cannot read the claims ledger within {LEDGER_TIMEOUT:?}"))
}

/// Checks one finished call against its log and the ledger, and returns the verdict and the ledger.
pub fn check_call(
    cluster: &Cluster,
    call: crate::FinishedCall,
) -> Result<(kiln_check::Report, Vec<LedgerEntry>)> {
    let settings = ScanSettings {
        start_unix_ms: kiln_net::read_unix_ms(),
        shard_index: 0,
        shard_count: 1,
        deletion_age: None,
    };
    let checker = ClusterChecker::start(open_log_reader(cluster)?, settings);
    checker.register_call(call.call_id);
    checker.submit_call(call.observation);
    let findings = checker.finish(SETTLE_TIMEOUT);
    let problems = findings.list_problems();
    ensure!(
        problems.is_empty(),
        "{}; {}",
        problems.join("; "),
        checker.get_progress()
    );
    let ledger = read_ledger(cluster, &findings)?;
    Ok((findings.check_ledger(&ledger), ledger))
}
