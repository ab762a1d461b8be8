//! A benchmark run: the cluster, generator threads, faults, sampling and the history check.

mod check;
mod dump;
mod faults;
mod interfaces;
mod load;
mod monitor;
mod options;
mod sampler;

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use kiln_check::ClusterChecker;
use kiln_cluster::{Cluster, LocalOptions};
use kiln_net::read_clock;
use kiln_protocol::Timestamp;

use self::check::{HistoryCheck, build_scan_settings};
use self::dump::CallHistory;
use self::faults::FaultInjector;
use self::interfaces::DropCounts;
use self::load::{LoadContext, LoadResult, generate_load};
use self::monitor::Monitor;
pub use self::options::{FaultWindow, RunOptions};
use self::sampler::Sampler;
use crate::fault::{CARRIER_NAME, FaultRole, Proxy, TestCluster};
use crate::generator::GeneratorSettings;
use crate::host::{HostMeasurements, HostSampler, TARGET_LEAD};
use crate::metrics::Merge;
use crate::random::derive_seed;
use crate::report::{Measurements, RunDescription};
use crate::schedule::Schedule;
use crate::target::{
    TransportKind, check_running, find_endpoints, list_gateways, open_log_reader, resolve_gateways,
};
use crate::transport::{
    CarrierPath, Endpoints, GatewayAddress, MoveLimit, OutboundTrunk, TwilioApi,
};
use crate::workload::Workload;

/// Covers the wait for `--start-at`, and the calls that outlast the last phase.
const CARRIER_PATH_MARGIN: Duration = Duration::from_secs(3600);

/// Plays a workload and checks its history. Progress goes to standard error.
///
/// `save_measurements` gets the intermediate results before each phase that follows the load, so
/// that they survive if the process is killed.
pub fn run_benchmark(
    options: &RunOptions,
    save_measurements: &dyn Fn(&Measurements) -> Result<()>,
) -> Result<Measurements> {
    let workload = options.load_workload(options.shard.is_some())?;
    if let Some(directory) = &options.dump {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    if let Some(path) = &options.cluster {
        let cluster = Cluster::load(path)?;
        check_running(&cluster)?;
        let mut run = Run::new(options, &workload, &cluster, None, None)?;
        if !options.trunks.is_empty() {
            let (index, slot_count) = (options.get_shard().index, run.schedule.get_slot_count());
            let trunk = OutboundTrunk::bind(options.trunks.clone(), index as usize, slot_count)?;
            run.carrier_path.outbound_trunk = Some(Arc::new(trunk));
        }
        return run.collect_measurements(save_measurements);
    }
    eprintln!("Starting a local cluster for {} calls", options.calls);
    let twilio_api = (options.transport == TransportKind::Twilio)
        .then(TwilioApi::start)
        .transpose()?;
    let mut overrides = match &twilio_api {
        Some(api) => api.list_overrides(options.redundant_media)?,
        None => Vec::new(),
    };
    let outbound_trunk = (options.transport == TransportKind::Sip
        && workload.overflow.has_callbacks())
    .then(|| OutboundTrunk::bind(vec![(Ipv4Addr::LOCALHOST, 0).into()], 0, 1))
    .transpose()?;
    if options.transport != TransportKind::Ingest {
        let trunk_uri = outbound_trunk
            .as_ref()
            .map(OutboundTrunk::build_uri)
            .transpose()?;
        overrides.extend(workload.overflow.list_overrides(options.calls, trunk_uri)?);
    }
    overrides.extend_from_slice(&options.overrides);
    let profile = kiln_models::Profile::load(options.profile.as_deref())?;
    let local_options = LocalOptions {
        calls: options.calls,
        worker_counts: profile.size_fleet(options.calls).to_array(),
        profile: options.profile.clone(),
        seed: Some(workload.seed),
        has_gateways: options.transport != TransportKind::Ingest,
        claims_server: toml::Table::try_from(workload.build_claims_behavior(options.calls))?,
        program: options.program.clone(),
        overrides,
        ..LocalOptions::default()
    };
    let test_cluster = TestCluster::start(&local_options, &workload, &options.cores)?;
    let local_cluster = &test_cluster.local;
    let mut run = Run::new(
        options,
        &workload,
        &local_cluster.cluster,
        Some(&test_cluster),
        twilio_api,
    )?;
    run.carrier_path.outbound_trunk = outbound_trunk.map(Arc::new);
    let result = run.collect_measurements(save_measurements);
    drop(run);
    if let Some(directory) = &options.dump {
        copy_node_output(&local_cluster.cluster, &directory.join("output"))?;
    }
    // A crash explains any other failure, so it is reported with it.
    match (result, local_cluster.supervisor.check_crashes()) {
        (result, Ok(())) => result,
        (Err(error), Err(crash)) => Err(error.context(crash)),
        (Ok(mut measurements), Err(crash)) => {
            measurements.problems.push(format!("{crash:#}"));
            Ok(measurements)
        }
    }
}

struct Run<'a> {
    options: &'a RunOptions,
    workload: &'a Workload,
    cluster: &'a Cluster,
    local_cluster: Option<&'a TestCluster>,
    schedule: Schedule,
    endpoints: Endpoints,
    carrier_path: CarrierPath,
    /// Applies `carrier_path` to Twilio's media streams.
    _stream_proxy: Option<Proxy>,
    /// Includes the gateways that this shard does not dial, because any of them can adopt a call.
    all_gateways: Vec<GatewayAddress>,
    profile: kiln_models::Profile,
}

impl<'a> Run<'a> {
    fn new(
        options: &'a RunOptions,
        workload: &'a Workload,
        cluster: &'a Cluster,
        local_cluster: Option<&'a TestCluster>,
        twilio_api: Option<TwilioApi>,
    ) -> Result<Self> {
        let move_limit = workload.carrier_limit.map(|limit| {
            let call_count = f64::from(options.calls) / f64::from(options.get_shard().count);
            let rate = limit.request_fraction_per_s * call_count;
            Arc::new(match options.transport {
                TransportKind::Twilio => MoveLimit::for_twilio(rate),
                _ => MoveLimit::for_sip(rate, limit.burst_s),
            })
        });
        if let (Some(api), Some(limit)) = (&twilio_api, &move_limit) {
            api.set_limit(limit.clone());
        }
        let endpoints = match find_endpoints(cluster, options.transport, options.get_shard())? {
            Endpoints::Sip(gateways) if options.redundant_media => {
                Endpoints::RedundantSip(gateways)
            }
            Endpoints::Twilio(gateways, mut account) => {
                account.api = twilio_api.map(Arc::new);
                Endpoints::Twilio(gateways, account)
            }
            endpoints => endpoints,
        };
        options.check_gateway_names(cluster)?;
        for (number, table) in (1..).zip(&workload.random_pauses) {
            ensure!(
                cluster.nodes.iter().any(|node| table.includes_node(node)),
                "random_pause {number}: no process has the role {:?} there",
                table.role
            );
        }
        let schedule = options.build_schedule(workload);
        let carrier_path = workload.carrier_network.as_ref().map(|network| {
            let period = read_clock()..read_clock() + schedule.get_end() + CARRIER_PATH_MARGIN;
            let seed = derive_seed(workload.seed, "path", options.get_shard().index.into());
            CarrierPath::draw(network, period, seed)
        });
        let stream_proxy = match (&endpoints, &carrier_path) {
            (Endpoints::Twilio(gateways, _), Some(path)) => {
                Some(start_stream_proxy(gateways, path)?)
            }
            _ => None,
        };
        Ok(Self {
            options,
            workload,
            cluster,
            local_cluster,
            schedule,
            endpoints,
            carrier_path: CarrierPath {
                move_limit,
                ..carrier_path.unwrap_or_default()
            },
            _stream_proxy: stream_proxy,
            all_gateways: list_gateways(cluster, options.transport)?,
            profile: kiln_models::Profile::load(cluster.config.get_profile_path().as_deref())?,
        })
    }

    fn collect_measurements(
        &self,
        save_measurements: &dyn Fn(&Measurements) -> Result<()>,
    ) -> Result<Measurements> {
        let checker = ClusterChecker::start(
            open_log_reader(self.cluster)?,
            build_scan_settings(self.options),
        );
        let is_remote = |gateway: &GatewayAddress| !gateway.address.ip().is_loopback();
        if self.workload.carrier_network.is_some() || self.all_gateways.iter().any(is_remote) {
            checker.record_carrier_network();
        }
        let check = HistoryCheck {
            options: self.options,
            cluster: self.cluster,
            checker: &checker,
        };
        let mut measurements = Measurements::new(self.describe_run());
        (measurements.seed, measurements.shard) = (self.workload.seed, self.options.get_shard());
        let result =
            self.play_workload(&checker, &mut measurements)
                .and_then(|(start, histories)| {
                    let mut unchecked = measurements.clone();
                    unchecked.problems.push(format!(
                        "generator {} was terminated before its check finished",
                        measurements.shard.index
                    ));
                    save_measurements(&unchecked)?;
                    check.check_history(start, &self.schedule, &mut measurements)?;
                    save_measurements(&measurements)?;
                    check.write_dump(start, &histories, &measurements)
                });
        // Also after a failure, or the other shards' audio could not be deleted.
        check.release_audio();
        result.map(|()| measurements)
    }

    fn describe_run(&self) -> RunDescription {
        let mut processes = BTreeMap::from(
            ["gateway", "controller", "log", "worker"].map(|role| (role.to_owned(), 0)),
        );
        for node in &self.cluster.nodes {
            processes
                .entry(node.kind.command().to_owned())
                .and_modify(|count| *count += 1);
        }
        RunDescription {
            workload: self.workload.name.clone(),
            profile: self.profile.name.clone(),
            transport: self.options.transport,
            redundant_media: self.options.redundant_media,
            calls: self.options.calls,
            duration_scale: self.options.duration_scale,
            measured_s: (self.schedule.get_end() - self.schedule.get_warm_up_end()).as_secs_f64(),
            mean_target: self.schedule.get_mean_target(),
            line_delay_ms: self
                .workload
                .trunks
                .iter()
                .map(|(name, trunk)| (name.clone(), trunk.delay_ms))
                .collect(),
            processes,
        }
    }

    /// Returns the start of the run and, if they are to be dumped, the histories of its calls.
    fn play_workload(
        &self,
        checker: &ClusterChecker,
        measurements: &mut Measurements,
    ) -> Result<(Timestamp, Vec<CallHistory>)> {
        let context = LoadContext {
            settings: OnceLock::new(),
            is_aborted: AtomicBool::new(false),
            checker,
            keeps_histories: self.options.dump.is_some(),
        };
        let monitor = Monitor::new(
            &self.schedule,
            self.options.get_thread_count(),
            &context.is_aborted,
        );
        std::thread::scope(|scope| {
            let generators = self.spawn_generators(scope, &context, &monitor);
            let result = self
                .options
                .choose_start()
                .and_then(|(start_unix_s, start)| {
                    measurements.start_unix_s = start_unix_s;
                    context.settings.get_or_init(|| GeneratorSettings {
                        workload: self.workload.clone(),
                        schedule: self.schedule.clone(),
                        scores: self.profile.end_of_turn_score.clone(),
                        start,
                        shard: measurements.shard,
                        number_prefix: measurements.start_unix_s as u16,
                    });
                    self.supervise_run(start, checker, &monitor, measurements)
                        .map(|()| start)
                });
            context
                .is_aborted
                .fetch_or(result.is_err(), Ordering::Relaxed);
            let mut histories = Vec::new();
            for generator in generators {
                let load = join_thread(generator)?;
                measurements.totals.callers.merge(&load.metrics);
                measurements.totals.examples.merge(&load.examples);
                Merge::merge(&mut measurements.sent_packets, &load.sent_packets);
                measurements.problems.extend(load.problem);
                histories.extend(load.histories);
            }
            if let Some(limit) = &self.carrier_path.move_limit {
                measurements.totals.carrier_moves = limit.get_metrics();
            }
            Ok((result?, histories))
        })
    }

    /// Starts the generator threads, and waits until each has connected or failed.
    fn spawn_generators<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        context: &'scope LoadContext,
        monitor: &'scope Monitor,
    ) -> Vec<ScopedJoinHandle<'scope, Result<LoadResult>>> {
        // No message is sent: the receiver returns when every sender is dropped.
        let (connecting, all_connected) = mpsc::channel::<()>();
        let spawn_generator = |(index, progress)| {
            let connecting = connecting.clone();
            let shard = self
                .options
                .get_shard()
                .split(index, monitor.progress.len() as u32);
            scope.spawn(move || {
                let result =
                    self.endpoints
                        .connect_over(&self.carrier_path)
                        .and_then(|mut transport| {
                            drop(connecting);
                            generate_load(context, shard, transport.as_mut(), progress)
                        });
                context
                    .is_aborted
                    .fetch_or(result.is_err(), Ordering::Relaxed);
                result
            })
        };
        let generators = (0..).zip(&monitor.progress).map(spawn_generator).collect();
        drop(connecting);
        let _ = all_connected.recv();
        generators
    }

    /// Tells the checker about each fault that hosts apply, shortly before it, and notes those hosts.
    fn record_host_faults(
        &self,
        start: Timestamp,
        checker: &ClusterChecker,
        monitor: &Monitor,
        measurements: &mut Measurements,
    ) -> Result<()> {
        let mut faults = Vec::from_iter(self.workload.faults.iter().enumerate());
        faults.retain(|(_, fault)| fault.role != FaultRole::Trunk);
        faults.sort_by(|(_, first), (_, second)| first.at_s.total_cmp(&second.at_s));
        for (index, fault) in faults {
            let interval = fault.get_interval(self.options.duration_scale);
            let period = start + interval.start..start + interval.end;
            monitor.wait_until(period.start - TARGET_LEAD);
            let mut nodes = self.cluster.to_refreshed()?.nodes;
            nodes.sort_by(|first, second| first.host.cmp(&second.host));
            let targets = Vec::from_iter(
                (nodes.chunk_by(|first, second| first.host == second.host))
                    .flat_map(|nodes| fault.select_targets(nodes.to_vec())),
            );
            if targets.is_empty() {
                (measurements.problems)
                    .push(format!("fault {} has no target in the cluster", index + 1));
            }
            let hosts = targets.iter().map(|node| node.host.clone()).collect();
            measurements.host_faults.insert(index, hosts);
            if let Some(kind) = fault.action.get_gateway_fault_kind() {
                for gateway in resolve_gateways(&targets, self.options.transport)? {
                    checker.record_gateway_fault(gateway.address, period.clone(), kind);
                }
            }
        }
        Ok(())
    }

    /// Tells the checker about the gateways that `--fault-window` names.
    fn record_declared_faults(&self, start: Timestamp, checker: &ClusterChecker) {
        for window in &self.options.fault_windows {
            let period = start + window.interval.start..start + window.interval.end;
            for (name, kind) in &window.gateways {
                for gateway in (self.all_gateways.iter()).filter(|gateway| gateway.name == *name) {
                    checker.record_gateway_fault(gateway.address, period.clone(), *kind);
                }
            }
        }
    }

    /// Samples the cluster, shows progress and applies faults until the last phase and fault end.
    fn supervise_run(
        &self,
        start: Timestamp,
        checker: &ClusterChecker,
        monitor: &Monitor,
        measurements: &mut Measurements,
    ) -> Result<()> {
        self.record_declared_faults(start, checker);
        let list_nodes = &|| self.cluster.nodes.clone();
        let is_first_shard = measurements.shard.index == 0;
        let initial_drop_counts = DropCounts::read()?;
        let mut sampler = Sampler::new(
            is_first_shard.then_some(self.cluster),
            self.local_cluster.map(|cluster| &cluster.local),
        );
        let injector = self.local_cluster.map(|cluster| FaultInjector {
            cluster,
            gateways: self.endpoints.get_gateways(),
            checker,
            progress_bar: &monitor.progress_bar,
            run_start: start,
        });
        std::thread::scope(|scope| {
            scope.spawn(|| monitor.show_progress(start, checker));
            let sampling = scope.spawn(|| monitor.sample_run(start, &mut sampler));
            let host_sampling = self.local_cluster.map(|_| {
                let sampler = HostSampler {
                    cluster: self.cluster,
                    list_nodes,
                    schedule: &self.schedule,
                    start,
                };
                scope.spawn(move || sampler.sample_run(|deadline| monitor.wait_until(deadline)))
            });
            let pausing = injector.as_ref().map(|injector| {
                let end = start + self.schedule.get_end();
                let is_finished = move || read_clock() >= end || monitor.is_aborted();
                scope.spawn(move || injector.run_random_pauses(self.workload, is_finished))
            });
            let fault_errors = match &injector {
                Some(injector) => self.inject_faults(injector, monitor, &mut measurements.problems),
                None => {
                    let result = self.record_host_faults(start, checker, monitor, measurements);
                    (measurements.problems).extend(result.err().map(|error| format!("{error:#}")));
                    Vec::new()
                }
            };
            if is_first_shard {
                measurements.totals.faults_scheduled =
                    (self.workload.faults.len() + self.options.fault_windows.len()) as u64;
                measurements.totals.faults_declared = self.options.fault_windows.len() as u64;
                measurements.totals.faults_applied = (self.workload.faults.len()
                    - fault_errors.len()
                    - measurements.host_faults.len())
                    as u64;
            }
            measurements.problems.extend(fault_errors);
            match pausing.map(join_thread).transpose() {
                Ok(lengths) => measurements.totals.random_pauses = lengths.unwrap_or_default(),
                Err(error) => measurements.problems.push(format!("{error:#}")),
            }
            let host_samples = host_sampling.map(join_thread).transpose()?;
            measurements.local_host = host_samples.map(|samples| HostMeasurements {
                samples,
                ..HostMeasurements::default()
            });
            join_thread(sampling)
        })?;
        if self.options.transport == TransportKind::Sip && self.local_cluster.is_none() {
            let drops = DropCounts::read()?.describe_drops_since(&initial_drop_counts);
            measurements.packet_drops = drops;
        }
        measurements.totals.cluster = sampler.compute_metrics();
        measurements.series = sampler.series;
        Ok(())
    }

    /// Returns the error of each fault that was not applied. A failed restart is added to `problems`.
    fn inject_faults(
        &self,
        injector: &FaultInjector,
        monitor: &Monitor,
        problems: &mut Vec<String>,
    ) -> Vec<String> {
        let end = injector.run_start + self.schedule.get_end();
        std::thread::scope(|scope| {
            // The generators apply trunk faults.
            let faults = self
                .workload
                .faults
                .iter()
                .filter(|fault| fault.role != FaultRole::Trunk);
            let threads: Vec<_> = faults
                .map(|fault| scope.spawn(|| injector.run_fault(fault, self.options.duration_scale)))
                .collect();
            if self.options.rolling_restart {
                scope.spawn(|| {
                    monitor.wait_until(injector.run_start + self.schedule.get_warm_up_end());
                    match injector.run_rolling_restart() {
                        Err(error) => problems.push(format!("{error:#}")),
                        Ok(()) if read_clock() > end => problems.push(format!("the rolling restart outlasted the load by {:.0?}; raise --duration-scale", read_clock() - end)),
                        Ok(()) => {}
                    }
                });
            }
            while !threads.iter().all(ScopedJoinHandle::is_finished) {
                std::thread::sleep(Duration::from_millis(5));
                injector.update_carrier_links();
            }
            injector.update_carrier_links();
            threads
                .into_iter()
                .filter_map(|thread| join_thread(thread).err())
                .map(|error| format!("{error:#}"))
                .collect()
        })
    }
}

fn start_stream_proxy(gateways: &[GatewayAddress], path: &CarrierPath) -> Result<Proxy> {
    let proxy = Proxy::start(path.clone())?;
    for gateway in gateways {
        let address = proxy.add_route(Some(CARRIER_NAME), &gateway.name, gateway.address)?;
        gateway.link.stream_proxy.get_or_init(|| address);
    }
    Ok(proxy)
}

pub(crate) fn join_thread<T>(thread: ScopedJoinHandle<'_, Result<T>>) -> Result<T> {
    thread
        .join()
        .unwrap_or_else(|_| Err(anyhow!("a benchmark thread panicked")))
}

/// Copies the output files that are not empty.
fn copy_node_output(cluster: &Cluster, output_directory: &Path) -> Result<()> {
    std::fs::create_dir_all(output_directory)?;
    for entry in std::fs::read_dir(cluster.config.get_data_path("output"))? {
        let entry = entry?;
        if entry.metadata()?.len() > 0 {
            std::fs::copy(entry.path(), output_directory.join(entry.file_name()))?;
        }
    }
    Ok(())
}
