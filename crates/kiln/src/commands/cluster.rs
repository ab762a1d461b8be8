//! `kiln cluster`: starting, stopping and reconfiguring a host's share of a cluster.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiln_cluster::{
    Cluster, ClusterConfig, Host, HostOptions, LocalOptions, ModelKind, NodeSpec, Override,
    PortReservation, Supervisor, ensure_not_running, ensure_same_file, find_supervisor,
    find_supervisor_of_file, plan_local_cluster,
};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

use super::cluster_status::{print_endpoints, print_status};
use super::{ConfigArgument, LOCAL_CONFIG_PATH};
use crate::nodes::{check_settings, speech, speech_servers};

const DEFAULT_CALLS: u32 = 100;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(10);
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long each role may take to drain when the whole cluster stops, so that no node is left to take a call.
const CLUSTER_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Act on this host's share of the nodes [default: every node; on a pool's host, the machine's name]
    #[arg(long, value_name = "NAME", env = "KILN_HOST", global = true)]
    host: Option<String>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start the nodes in the background and wait until the cluster is ready
    Up(UpArguments),
    /// Drain and stop the nodes; the data stays
    Down,
    /// Show each node's state; the exit status is 1 unless all are ready and report no problem
    Status {
        /// Print every node's counters and gauges as JSON
        #[arg(long)]
        json: bool,
    },
    /// Run the nodes in the foreground, for a service manager; SIGTERM drains them and leaves the cluster
    Run {
        #[command(flatten)]
        host_options: HostOptions,
        /// The parent process has passed its port reservation to this one
        #[arg(long, hide = true)]
        inherits_ports: bool,
    },
    /// Apply the cluster file: add and remove nodes, and restart those whose settings changed
    Reload,
    /// Drain and restart the nodes one after another, with the current binary and settings
    Restart {
        /// Restart only the controllers
        #[arg(long)]
        controllers: bool,
    },
    /// Validate the cluster file
    Check,
    /// Create the certificates for mutual TLS
    Certificates {
        /// The directory to create, for `tls_directory` on every host
        output_directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct UpArguments {
    /// Size a local cluster for this many concurrent calls [default: 100, or 3 a core with speech models]
    #[arg(long, value_name = "C", conflicts_with = "config")]
    calls: Option<u32>,
    /// The models of a local cluster [default: simulated]
    #[arg(long, value_enum, conflicts_with = "config")]
    models: Option<ModelKind>,
    /// The model profile of a local cluster [default: built in]
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    profile: Option<PathBuf>,
    /// Change a setting of a local cluster
    #[arg(
        long = "set",
        value_name = "SECTION.KEY=VALUE",
        conflicts_with = "config"
    )]
    overrides: Vec<Override>,
    /// Do not wait until the cluster is ready, as when other hosts start later
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    host_options: HostOptions,
}

pub(crate) fn run(
    Arguments {
        config,
        host,
        command,
    }: Arguments,
) -> Result<ExitCode> {
    let host = match host {
        None if acts_on_pool_host(&command, &config) => Some(read_machine_name()),
        host => host,
    };
    let host = host.as_deref();
    let load_checked = |host_options: &HostOptions| {
        let config = ClusterConfig::load(config.find_path()?, &[])?;
        match host {
            Some(name) => config
                .with_own_host(name, host_options)
                .and_then(|own| check_settings(&own))?,
            None => {
                ensure!(
                    host_options.public_ip.is_none(),
                    "--public-ip belongs to one host, so it needs --host"
                );
                ensure!(
                    config.settings.pools.is_empty(),
                    "{} has pools: pass --pool and --zone, or --host",
                    config.path.display()
                );
                check_settings(&config)?
            }
        }
        Cluster::from_config(config)
    };
    match command {
        Command::Up(arguments) => {
            let new_ports = match config.config {
                None => write_local_config(&arguments)?,
                Some(_) => None,
            };
            start_in_background(
                &load_checked(&arguments.host_options)?,
                host,
                new_ports,
                &arguments,
            )?;
        }
        Command::Down => stop_cluster(config.find_path()?, host)?,
        Command::Status { json } => {
            return print_status(&load_cluster(config.find_path()?, host)?, host, json);
        }
        Command::Run {
            host_options,
            inherits_ports,
        } => {
            let cluster = load_checked(&host_options)?;
            match host {
                Some(name) => super::host::supervise_host(cluster.config, name, &host_options)?,
                None => supervise_all_hosts(&cluster, inherits_ports)?,
            }
        }
        // The host's supervisor shows that `--host` is valid, even if the file no longer has it.
        Command::Reload => reload_cluster(&Cluster::load(config.find_path()?)?, host)?,
        Command::Restart { controllers } => {
            let cluster = load_cluster(config.find_path()?, host)?;
            check_settings(&cluster.config)?;
            ensure_same_file(&cluster.config, host)?;
            check_node_environment(&cluster.config, host)?;
            if controllers {
                let mut nodes = cluster.list_host_nodes(host);
                nodes.retain(|node| node.kind == kiln_cluster::NodeKind::Controller);
                cluster.check_moved_nodes(host)?;
                cluster.check_rejoining(&nodes)?;
                cluster.restart_listed_nodes(host, &nodes, print_restart)?
            } else {
                cluster.restart_nodes(host, print_restart)?
            }
        }
        Command::Check => {
            let config = ClusterConfig::load(config.find_path()?, &[])?;
            config.load_access()?;
            if let Some(name) = host.filter(|_| config.settings.pools.is_empty()) {
                config.build_host_record(name, &HostOptions::default())?;
            }
            check_settings(&config)?;
            println!("{} is valid.", config.path.display());
        }
        Command::Certificates { output_directory } => {
            kiln_net::generate_certificates(&output_directory)?
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns whether `command` acts on one host of a file with pools.
fn acts_on_pool_host(command: &Command, config: &ConfigArgument) -> bool {
    match command {
        Command::Up(UpArguments { host_options, .. }) | Command::Run { host_options, .. } => {
            host_options.pool.is_some()
        }
        Command::Down | Command::Reload | Command::Restart { .. } => (config.find_path())
            .and_then(ClusterConfig::load_unchecked)
            .is_ok_and(|config| !config.settings.pools.is_empty()),
        _ => false,
    }
}

/// Returns the machine's name without its domain, as systemd's `%l` does.
fn read_machine_name() -> String {
    let name = rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned();
    name.split('.').next().unwrap_or_default().to_owned()
}

fn reload_cluster(cluster: &Cluster, host: Option<&str>) -> Result<()> {
    check_settings(&cluster.config)?;
    let supervisor_pid = find_supervisor(&cluster.config, host).with_context(|| match host {
        Some(host) => format!("--host {host}: it is not running on this machine"),
        None => "the cluster is not running on this machine".to_owned(),
    })?;
    for spec in list_host_nodes(cluster, host)? {
        if spec.kind == kiln_cluster::NodeKind::Console {
            let config = cluster.config.clone();
            crate::nodes::console::check_certificate(&crate::nodes::NodeContext { config, spec })?;
        }
    }
    ensure_same_file(&cluster.config, host)?;
    check_node_environment(&cluster.config, host)?;
    cluster.check_moved_nodes(host)?;
    let outdated_nodes = cluster.list_outdated_nodes(host)?;
    cluster.check_rejoining(&outdated_nodes)?;
    let needs_speech = |node: &&NodeSpec| match node.kind {
        kiln_cluster::NodeKind::Worker { stage } => speech_servers::STAGES.contains(&stage),
        kind => kind == kiln_cluster::NodeKind::Controller,
    };
    if outdated_nodes.iter().any(needs_speech) {
        let variables = kiln_cluster::list_uninherited_variables(&cluster.config, host);
        speech_servers::probe_pools(&cluster.config, host, &variables)?;
    }
    let mut starting_nodes = cluster.list_host_nodes(host);
    starting_nodes.retain(|node| node.kind == kiln_cluster::NodeKind::Console);
    starting_nodes.extend(cluster.list_stopped_nodes(host));
    cluster.reload_supervisor(supervisor_pid, host)?;
    println!("Added nodes are starting and removed nodes are draining.");
    cluster.restart_listed_nodes(host, &outdated_nodes, print_restart)?;
    cluster.wait_until_started(&starting_nodes, READY_TIMEOUT)
}

/// Nodes inherit the supervisor's environment, so the settings must be valid without the other variables.
fn check_node_environment(config: &ClusterConfig, host: Option<&str>) -> Result<()> {
    let mut command = std::process::Command::new(find_program_path()?);
    command
        .args(["cluster", "check", "--config"])
        .arg(&config.path)
        .env_remove("KILN_HOST");
    for name in kiln_cluster::list_uninherited_variables(config, host) {
        command.env_remove(name);
    }
    let output = command.output()?;
    ensure!(
        output.status.success(),
        "{}; the nodes have the supervisor's environment, which changes only with `kiln cluster down` and `up`",
        String::from_utf8_lossy(&output.stderr)
            .trim()
            .trim_start_matches("error: ")
    );
    Ok(())
}

/// Returns the path by which this program was started. Its symbolic links stay unresolved, because an
/// upgrade may switch one.
pub(super) fn find_program_path() -> Result<PathBuf> {
    let executable = std::env::current_exe()?;
    let name = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let candidates = match name.components().count() {
        1 => Vec::from_iter(
            std::env::split_paths(&search_path).map(|directory| directory.join(&name)),
        ),
        _ => vec![name],
    };
    let path = (candidates.into_iter())
        .find(|path| path.canonicalize().is_ok_and(|path| path == executable));
    Ok(std::path::absolute(path.unwrap_or(executable))?)
}

fn print_restart(nodes: &[&NodeSpec]) {
    match nodes {
        [node] => println!("Restarting {}", node.name),
        _ => println!("Restarting {} workers", nodes.len()),
    }
}

fn load_cluster(path: &Path, host: Option<&str>) -> Result<Cluster> {
    let cluster = Cluster::load(path)?;
    if let Some(host) = host {
        ensure!(
            cluster.config.topology.find_host(host).is_some(),
            "--host {host}: {} has no host with this name, and none has joined",
            path.display()
        );
    }
    Ok(cluster)
}

/// Writes the local cluster file and returns the reservation of its ports. An existing file is kept
/// unless the arguments describe another cluster.
fn write_local_config(arguments: &UpArguments) -> Result<Option<PortReservation>> {
    let path = Path::new(LOCAL_CONFIG_PATH);
    if path.exists()
        && arguments.calls.is_none()
        && arguments.models.is_none()
        && arguments.profile.is_none()
        && arguments.overrides.is_empty()
    {
        return Ok(None);
    }
    let default_calls = match arguments.models {
        Some(ModelKind::Speech) => {
            kiln_speech::CALLS_PER_CORE * std::thread::available_parallelism()?.get() as u32
        }
        _ => DEFAULT_CALLS,
    };
    let calls = arguments.calls.unwrap_or(default_calls.min(DEFAULT_CALLS));
    let profile = kiln_models::Profile::load(arguments.profile.as_deref())?;
    let options = LocalOptions {
        calls,
        worker_counts: profile.size_fleet(calls).to_array(),
        models: arguments.models,
        profile: arguments.profile.clone(),
        overrides: arguments.overrides.clone(),
        has_gateways: true,
        has_console: true,
        ..LocalOptions::default()
    };
    let (config, ports) = plan_local_cluster(&options, path)?;
    ensure_not_running(&config, None)?;
    config.validate()?;
    check_settings(&config)?;
    std::fs::create_dir_all(config.resolve_path(Path::new("")))?;
    config.save(path)?;
    Ok(Some(ports))
}

fn start_in_background(
    cluster: &Cluster,
    host: Option<&str>,
    new_ports: Option<PortReservation>,
    arguments: &UpArguments,
) -> Result<()> {
    let config = &cluster.config;
    ensure_not_running(config, host)?;
    let own_config =
        (host.map(|name| config.with_own_host(name, &arguments.host_options))).transpose()?;
    speech_servers::probe_pools(own_config.as_ref().unwrap_or(config), host, &[])?;
    speech::fetch_models(own_config.as_ref().unwrap_or(config), host)?;
    let ports = new_ports.map_or_else(
        || PortReservation::reserve_hosts(&config.topology.hosts, host),
        Ok,
    )?;
    // One host's supervisor binds its port itself, to serve HTTP on it.
    let ports = if host.is_some() {
        drop(ports);
        PortReservation::default()
    } else {
        ports
    };
    ports.share_with_children()?;
    config.create_data_directories()?;
    if let Some(name) = host {
        let _ = std::fs::remove_file(config.get_hosts_path(name));
    }
    let output_path =
        config.get_data_path(&format!("output/supervisor-{}.log", host.unwrap_or("all")));
    let mut command = std::process::Command::new(find_program_path()?);
    command
        .args(["cluster", "run", "--inherits-ports", "--config"])
        .arg(config.find_current_path())
        .args(host.map(|host| format!("--host={host}")))
        .args(arguments.host_options.to_arguments());
    command
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(std::fs::File::create(&output_path)?);
    let mut supervisor = command.spawn()?;

    let check_output = || check_supervisor_output(&output_path);
    let has_started = || {
        find_supervisor(config, host).is_some()
            && host.is_none_or(|name| config.get_hosts_path(name).exists())
    };
    while !has_started() && supervisor.try_wait()?.is_none() {
        std::thread::sleep(Duration::from_millis(10));
    }
    if arguments.no_wait {
        return check_output();
    }
    let mut cluster = cluster.clone();
    let result = match host.filter(|_| !config.settings.pools.is_empty()) {
        // Other hosts come and go, so only this one is waited for.
        Some(name) => check_output().and_then(|()| {
            cluster.config.hosts_path = Some(config.get_hosts_path(name));
            cluster = cluster.to_refreshed()?;
            cluster.wait_for_host(name, READY_TIMEOUT, check_output)
        }),
        None => cluster.wait_until_ready(READY_TIMEOUT, check_output),
    };
    if let Err(error) = result {
        if host.is_some() && check_output().is_ok() {
            return Err(error.context("this host's nodes keep running"));
        }
        stop_supervisor(|| find_supervisor(config, host), Signal::QUIT)?;
        return Err(error);
    }
    // A problem that lasts is for `kiln cluster status` to report.
    let _ = cluster.wait_until_healthy(SETTLE_TIMEOUT);
    println!(
        "{} processes are ready for {} calls.",
        cluster.nodes.len(),
        cluster.config.compute_rating()
    );
    print_endpoints(&cluster);
    Ok(())
}

/// Returns the first failure in the supervisor's output.
fn check_supervisor_output(path: &Path) -> Result<()> {
    let output = std::fs::read_to_string(path)?;
    let mut remainder = output.as_str();
    while let Some((line, next_lines)) = remainder.split_once('\n') {
        let event: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
        if event["level"].as_str().is_none_or(|level| level == "ERROR") {
            let message = event["message"].as_str().unwrap_or(remainder.trim());
            bail!("{}", message.trim_start_matches("error: "))
        }
        remainder = next_lines;
    }
    Ok(())
}

fn stop_cluster(path: &Path, host: Option<&str>) -> Result<()> {
    match ClusterConfig::load_unchecked(path) {
        Ok(config) => {
            if !stop_supervisor(|| find_supervisor(&config, host), Signal::TERM)? {
                ensure_not_running(&config, host)
                    .context("--host must match that of `kiln cluster up`")?;
                println!("No nodes were running.");
                return Ok(());
            }
        }
        Err(error) => {
            // The file may have pools, whose hosts default to the machine's name.
            let machine_name = read_machine_name();
            let find_process = || {
                find_supervisor_of_file(path, host)
                    .or_else(|| find_supervisor_of_file(path, host.or(Some(&machine_name))))
            };
            if !stop_supervisor(find_process, Signal::TERM)? {
                return Err(error);
            }
        }
    }
    println!("The nodes have stopped.");
    Ok(())
}

/// Signals the supervisor that `find_process` returns, and waits until it has exited. Returns false if none was running.
fn stop_supervisor(find_process: impl Fn() -> Option<Pid>, signal: Signal) -> Result<bool> {
    let Some(pid) = find_process() else {
        return Ok(false);
    };
    kill_process(pid, signal)?;
    while find_process().is_some() {
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(true)
}

fn list_host_nodes(cluster: &Cluster, host: Option<&str>) -> Result<Vec<NodeSpec>> {
    ensure!(
        host.is_some() || cluster.config.topology.find_remote_host().is_none(),
        "--host is required because the cluster spans several machines"
    );
    Ok(cluster.list_host_nodes(host).into_iter().cloned().collect())
}

/// Runs every host of a cluster on one machine. Such hosts start and stop together, so they need no membership.
fn supervise_all_hosts(cluster: &Cluster, inherits_ports: bool) -> Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGHUP, SIGINT, SIGQUIT, SIGTERM])?;
    let nodes = list_host_nodes(cluster, None)?;
    ensure_not_running(&cluster.config, None)?;
    let _ports = (!inherits_ports)
        .then(|| PortReservation::reserve_hosts(&cluster.config.topology.hosts, None))
        .transpose()?;
    cluster.config.assign_archive_id()?;
    for host in &cluster.config.topology.hosts {
        let _ = std::fs::remove_file(cluster.config.get_hosts_path(&host.name));
    }
    let supervisor = Supervisor::new(find_program_path()?, cluster.config.clone(), None)?;
    supervisor.set_nodes(&cluster.config, nodes);
    supervisor.resume_removed_replicas(None)?;
    let mut reserved_hosts = cluster.config.topology.hosts.clone();
    let mut added_ports = Vec::new();
    let mut applied_config = cluster.config.clone();
    for signal in signals.forever() {
        match signal {
            // `kiln cluster reload` checks the roles' settings, because it may be a newer binary.
            SIGHUP => match Cluster::load(applied_config.find_current_path())
                .and_then(|cluster| Ok((list_host_nodes(&cluster, None)?, cluster.config)))
            {
                Ok((nodes, config)) => {
                    supervisor.reload_nodes();
                    supervisor.set_nodes(&config, nodes);
                    let mut hosts = config.topology.hosts.clone();
                    applied_config = config;
                    hosts.retain(|new| {
                        let is_same = |old: &Host| {
                            old.address == new.address && old.first_port == new.first_port
                        };
                        !reserved_hosts.iter().any(is_same)
                    });
                    match PortReservation::reserve_hosts(&hosts, None) {
                        Ok(ports) => added_ports.push(ports),
                        Err(error) => tracing::error!("{error:#}"),
                    }
                    reserved_hosts.extend(hosts);
                }
                Err(error) => tracing::error!("cannot reload: {error:#}"),
            },
            SIGQUIT => break,
            _ => {
                supervisor.drain_nodes(|_| true, CLUSTER_DRAIN_TIMEOUT);
                break;
            }
        }
    }
    Ok(())
}
