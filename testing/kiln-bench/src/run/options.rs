//! The options of a benchmark run.

use std::num::NonZeroU16;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiln_check::GatewayFaultKind;
use kiln_cluster::{Cluster, NodeKind, Override};
use kiln_net::{read_clock, read_unix_ms};
use kiln_protocol::Timestamp;

use crate::fault::{CoreAssignment, FaultAction, FaultRole};
use crate::generator::Shard;
use crate::host::check_host_fault;
use crate::schedule::Schedule;
use crate::target::TransportKind;
use crate::workload::{Workload, check_range};

/// Time for the generator threads to build their callers before the first one dials.
const START_DELAY: Duration = Duration::from_millis(300);
/// Calls that one generator thread carries at about half a core.
const INGEST_CALLS_PER_THREAD: u32 = 5000;
const SIP_CALLS_PER_THREAD: u32 = 900;
const TWILIO_CALLS_PER_THREAD: u32 = 400;
/// Up to this many threads carry half as many calls each. More threads mean smaller batches for the controllers.
const LIGHT_THREAD_COUNT: u32 = 6;

/// What [`super::run_benchmark`] does.
#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// A workload file, or the name of a built-in one: peak, cancellation-storm, overload, node-faults, zone-loss
    #[arg(long, value_name = "FILE", default_value = "peak")]
    pub workload: PathBuf,
    /// The rated capacity in concurrent calls, which scales the workload and sizes a local cluster
    #[arg(long, value_name = "C", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub calls: u32,
    /// The model profile [default: the cluster's, or the built-in reference profile]
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    pub profile: Option<PathBuf>,
    /// Replaces the workload's seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The protocol that callers use
    #[arg(long, value_enum, default_value_t)]
    pub transport: TransportKind,
    /// The carrier sends each caller's audio to two gateways: by SIPREC, or in a second Twilio stream
    #[arg(long)]
    pub redundant_media: bool,
    /// Multiplies phase and fault times, but not speech
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub duration_scale: f64,
    /// Changes a setting of the local cluster; repeatable
    #[arg(
        long = "set",
        value_name = "SECTION.KEY=VALUE",
        conflicts_with = "cluster"
    )]
    pub overrides: Vec<Override>,
    /// Drains and restarts every node of the local cluster in turn, starting after warm-up
    #[arg(long, conflicts_with = "cluster")]
    pub rolling_restart: bool,
    /// Confines a role of the local cluster (platform, gateway, controller, log, worker) or the generator to cores such as 0-3,8; the others share the remaining cores; repeatable
    #[arg(long, value_name = "ROLE=CORES", conflicts_with = "cluster")]
    pub cores: Vec<CoreAssignment>,
    /// Runs the local cluster's nodes from another compatible build
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    pub program: Option<PathBuf>,
    /// Generator threads [default: from the load]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroU16>,
    /// Saves each example call's timeline beside its log records, and the nodes' output
    #[arg(long, value_name = "DIRECTORY")]
    pub dump: Option<PathBuf>,
    /// Drives the running cluster of this cluster file instead of starting one
    #[arg(
        long,
        alias = "config",
        value_name = "FILE",
        help_heading = "Running cluster"
    )]
    pub cluster: Option<PathBuf>,
    /// Plays one machine's share of the callers, such as 0/4
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["cluster", "start_at"], help_heading = "Running cluster")]
    pub shard: Option<Shard>,
    /// Starts at this Unix time in seconds, which all shards must share
    #[arg(long, value_name = "SECONDS", help_heading = "Running cluster")]
    pub start_at: Option<u32>,
    /// Declares a fault applied from outside, in seconds from the start; add :gateway=NAME for each gateway that it kills, :paused=NAME for each that it freezes, and :no-quorum if it leaves none; repeatable
    #[arg(
        long = "fault-window",
        value_name = "START-END[:FLAG]",
        help_heading = "Running cluster"
    )]
    pub fault_windows: Vec<FaultWindow>,
    /// Answers SIP callbacks: the UDP address of each shard, in order. The first is the cluster's `overflow.callback.sip_trunk`
    #[arg(
        long,
        value_name = "ADDRESS:PORT",
        value_delimiter = ',',
        requires = "cluster",
        help_heading = "Running cluster"
    )]
    pub trunks: Vec<std::net::SocketAddr>,
    /// Deletes the archived audio of this run's calls once it is checked. Only shard 0 needs it
    #[arg(long, requires = "cluster", help_heading = "Running cluster")]
    pub delete_audio: bool,
}

impl RunOptions {
    /// Loads the workload with the seed of this run, and checks that the options can play it.
    /// With `has_monitors`, the hosts of a running cluster apply the faults.
    pub(crate) fn load_workload(&self, has_monitors: bool) -> Result<Workload> {
        check_range("--duration-scale", self.duration_scale, 0.001, 10_000.0)?;
        ensure!(
            !self.redundant_media || self.transport != TransportKind::Ingest,
            "--redundant-media needs --transport twilio or sip"
        );
        ensure!(
            !self.redundant_media
                || self.transport != TransportKind::Twilio
                || self.cluster.is_none(),
            "--redundant-media: a running cluster asks for the second Twilio stream itself; set gateway.twilio.redundant_stream"
        );
        ensure!(
            self.trunks.is_empty()
                || self
                    .shard
                    .is_none_or(|shard| shard.count as usize == self.trunks.len()),
            "--trunks needs one address for each shard"
        );
        let mut workload = Workload::load(&self.workload)?;
        workload.seed = self.seed.unwrap_or(workload.seed);
        for (index, fault) in workload.faults.iter().enumerate() {
            let location = format!("{}: fault {}", self.workload.display(), index + 1);
            if self.cluster.is_some() && fault.role != FaultRole::Trunk {
                ensure!(
                    has_monitors,
                    "{location}: faults need a local cluster, or --shard and a --monitor on each host; or apply them yourself and declare them with --fault-window"
                );
                check_host_fault(fault).with_context(|| location.clone())?;
            }
            ensure!(
                self.transport != TransportKind::Ingest
                    || (fault.role != FaultRole::Gateway
                        && fault.action != FaultAction::PartitionCarrier),
                "{location}: role \"gateway\" needs --transport twilio or sip"
            );
        }
        let path = self.workload.display();
        ensure!(
            self.cluster.is_none() || workload.clocks.is_none(),
            "{path}: clocks need a local cluster"
        );
        ensure!(
            self.cluster.is_none() || has_monitors || workload.random_pauses.is_empty(),
            "{path}: random_pause needs a local cluster, or --shard and a --monitor on each host"
        );
        ensure!(
            self.transport != TransportKind::Ingest || workload.carrier_network.is_none(),
            "{path}: carrier_network needs --transport twilio or sip"
        );
        ensure!(
            self.transport != TransportKind::Ingest
                || (workload.random_pauses.iter()).all(|pause| pause.role != FaultRole::Gateway),
            "{path}: random_pause: role \"gateway\" needs --transport twilio or sip"
        );
        Ok(workload)
    }

    /// Fails if a fault window names a node that is not a gateway of `cluster`.
    pub(super) fn check_gateway_names(&self, cluster: &Cluster) -> Result<()> {
        for name in self
            .fault_windows
            .iter()
            .flat_map(|window| &window.gateways)
            .map(|(name, _)| name)
        {
            let mut nodes = cluster.nodes.iter();
            ensure!(
                nodes.any(|node| node.kind == NodeKind::Gateway && node.name == *name),
                "--fault-window: the cluster has no gateway {name:?}; see `kiln cluster status`"
            );
        }
        Ok(())
    }

    pub(crate) fn build_schedule(&self, workload: &Workload) -> Schedule {
        let mut schedule = Schedule::new(workload, self.calls, self.duration_scale);
        for window in &self.fault_windows {
            if window.has_quorum {
                schedule.add_fault(window.interval.clone());
            } else {
                schedule.add_quorum_outage(window.interval.clone());
            }
        }
        schedule
    }

    /// Returns the start of the run as a Unix time in seconds, and on the monotonic clock.
    pub(crate) fn choose_start(&self) -> Result<(u64, Timestamp)> {
        let unix_time = Duration::from_millis(read_unix_ms());
        let start_time = (self.start_at).map_or(unix_time + START_DELAY, |seconds| {
            Duration::from_secs(seconds.into())
        });
        ensure!(
            start_time >= unix_time,
            "--start-at passed {:.1?} before the benchmark was ready",
            unix_time - start_time
        );
        Ok((
            start_time.as_secs(),
            read_clock() + (start_time - unix_time),
        ))
    }

    pub(super) fn get_shard(&self) -> Shard {
        self.shard.unwrap_or(Shard::ALL)
    }

    pub(super) fn get_thread_count(&self) -> u32 {
        let calls_per_thread = match self.transport {
            TransportKind::Ingest => INGEST_CALLS_PER_THREAD,
            TransportKind::Sip => SIP_CALLS_PER_THREAD,
            TransportKind::Twilio => TWILIO_CALLS_PER_THREAD,
        };
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
        let calls = self.calls.div_ceil(self.get_shard().count);
        let light_count = calls.div_ceil(calls_per_thread / 2).min(LIGHT_THREAD_COUNT);
        let default_count = calls
            .div_ceil(calls_per_thread)
            .max(light_count)
            .min(core_count);
        self.threads
            .map_or(default_count, |count| count.get().into())
    }
}

/// A fault that is applied from outside the benchmark.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FaultWindow {
    /// From the fault's start to its end.
    pub interval: Range<Duration>,
    /// The node names of the gateways among its targets, and what happens to each.
    pub gateways: Vec<(String, GatewayFaultKind)>,
    /// Whether every log group keeps a quorum.
    pub has_quorum: bool,
}

impl FromStr for FaultWindow {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_time = |text: &str| {
            Duration::try_from_secs_f32(text.parse().ok()?)
                .ok()
                .filter(|time| time.as_secs() <= u32::MAX.into())
        };
        let mut fields = text.split(':');
        let interval = fields
            .next()
            .and_then(|field| field.split_once('-'))
            .and_then(|(start, end)| Some(parse_time(start)?..parse_time(end)?));
        let interval = interval
            .filter(|interval| !interval.is_empty())
            .ok_or("expected START-END in seconds, with START below END")?;
        let mut window = Self {
            interval,
            gateways: Vec::new(),
            has_quorum: true,
        };
        for flag in fields {
            match flag.split_once('=') {
                Some(("gateway", name)) => window
                    .gateways
                    .push((name.to_owned(), GatewayFaultKind::Kill)),
                Some(("paused", name)) => window
                    .gateways
                    .push((name.to_owned(), GatewayFaultKind::Pause)),
                None if flag == "no-quorum" => window.has_quorum = false,
                _ => return Err("expected the flag gateway=NAME, paused=NAME or no-quorum"),
            }
        }
        Ok(window)
    }
}
