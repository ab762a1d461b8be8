//! Runs nodes as child processes and restarts the ones that exit.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::Thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::placement::{pin_child, set_child_address_layout};
use crate::supervisor_lock::{acquire_lock, get_pid_path};
use crate::usage::read_cpu_seconds;
use crate::{ClusterConfig, HOSTS_PATH_VARIABLE, NodeKind, NodeSpec, Port};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CRASH_RESTART_DELAY: Duration = Duration::from_secs(1);

/// How a node's process differs from the default.
#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    /// A command that executes the program in its own process, such as `unshare --time`.
    pub wrapper: Vec<String>,
    /// Added to its command line.
    pub extra_arguments: Vec<String>,
    /// The cores that it may use; the supervisor's by default.
    pub cores: Option<CpuSet>,
}

pub(crate) struct Process {
    pub(crate) node: NodeSpec,
    pub(crate) child: Option<Child>,
    /// CPU time of this node's earlier processes.
    pub(crate) past_cpu_seconds: f64,
    launch_options: LaunchOptions,
    /// When to start the process if it is not running. `None` keeps it stopped.
    start_at: Option<Instant>,
    /// For a removed log replica, a copy of the last cluster file that has it. It holds calls, so it
    /// is restarted from that copy until it has drained.
    removal_file: Option<PathBuf>,
}

pub(crate) struct State {
    program: PathBuf,
    config: ClusterConfig,
    pub(crate) processes: BTreeMap<String, Process>,
    first_crash: Option<String>,
}

/// Owns one machine's node processes. Dropping it kills them.
pub struct Supervisor {
    state: Arc<Mutex<State>>,
    /// Spawns every child, because a child receives SIGKILL when the thread that spawned it ends.
    monitor: Thread,
    _lock: File,
}

impl Supervisor {
    /// Creates a supervisor with no nodes. Fails if `host` already has one.
    pub fn new(program: PathBuf, config: ClusterConfig, host: Option<&str>) -> Result<Self> {
        config.create_data_directories()?;
        let lock = acquire_lock(&config, host)?;

        let state = Arc::new(Mutex::new(State {
            program,
            config,
            processes: BTreeMap::new(),
            first_crash: None,
        }));
        let weak_state = Arc::downgrade(&state);
        let monitor = std::thread::spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                state
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
                    .reap_and_spawn();
                drop(state);
                std::thread::park_timeout(POLL_INTERVAL);
            }
        });
        Ok(Self {
            state,
            monitor: monitor.thread().clone(),
            _lock: lock,
        })
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts `node` unless it is running.
    pub(crate) fn add_node(&self, node: NodeSpec, launch_options: LaunchOptions) {
        let name = node.name.clone();
        let process = Process::new(node, launch_options);
        let _ = std::fs::remove_file(get_removal_path(&self.lock_state().config, &name));
        self.lock_state()
            .processes
            .entry(name.clone())
            .or_insert(process)
            .removal_file = None;
        self.start_nodes(&[name]);
    }

    /// Starts the removed log replicas of `host` that an earlier supervisor left undrained.
    pub fn resume_removed_replicas(&self, host: Option<&str>) -> Result<()> {
        let mut state = self.lock_state();
        let config = state.config.clone();
        for entry in std::fs::read_dir(config.get_data_path("run"))? {
            let path = entry?.path();
            if path.extension().is_none_or(|extension| extension != "toml") {
                continue;
            }
            let is_replaced = |removed: &NodeSpec| {
                config.topology.iter_nodes().any(|node| {
                    node.kind == removed.kind
                        || (matches!(node.kind, NodeKind::Log { .. })
                            && node.get_address(Port::Main) == removed.get_address(Port::Main))
                })
            };
            // Without a readable file the group is reported as missing.
            let node = ClusterConfig::load_unchecked(&path)
                .ok()
                .and_then(|previous| {
                    previous
                        .topology
                        .iter_nodes()
                        .find(|node| get_removal_path(&config, &node.name) == path)
                });
            if let Some(node) = node
                && host.is_none_or(|host| node.host == host)
                && !is_replaced(&node)
            {
                let mut process = Process::new(node, LaunchOptions::default());
                (process.start_at, process.removal_file) = (Some(Instant::now()), Some(path));
                state.processes.insert(process.node.name.clone(), process);
            }
        }
        Ok(())
    }

    /// Fails if any process has failed to start or has exited without being asked to.
    pub fn check_crashes(&self) -> Result<()> {
        match &self.lock_state().first_crash {
            Some(crash) => bail!("{crash}"),
            None => Ok(()),
        }
    }

    fn update_processes(&self, names: &[String], mut update: impl FnMut(&mut Process)) {
        let mut state = self.lock_state();
        names
            .iter()
            .for_each(|name| state.processes.get_mut(name).map_or((), &mut update));
    }

    /// Starts the nodes that [`Self::kill_nodes`] stopped.
    pub fn start_nodes(&self, names: &[String]) {
        self.update_processes(names, |process| process.start_at = Some(Instant::now()));
        self.monitor.unpark();
    }

    /// Sends `signal` and returns the number of processes that received it.
    pub fn signal_nodes(&self, names: &[String], signal: Signal) -> usize {
        let mut signalled_count = 0;
        self.update_processes(names, |process| {
            let result = process
                .child
                .as_ref()
                .map(|child| rustix::process::kill_process(Pid::from_child(child), signal));
            signalled_count += usize::from(result == Some(Ok(())));
        });
        signalled_count
    }

    /// Sends `signal`, keeps the nodes stopped and waits up to `timeout` for them to exit.
    fn stop_nodes(&self, names: &[String], signal: Signal, timeout: Duration) -> usize {
        self.update_processes(names, |process| {
            process.removal_file.take_if(|_| signal != Signal::USR1);
            // A removed replica that is not running has yet to drain.
            process.start_at = process.removal_file.as_ref().map(|_| Instant::now());
        });
        let signalled_count = self.signal_nodes(names, signal);
        let start = Instant::now();
        loop {
            let mut is_running = false;
            self.update_processes(names, |process| is_running |= process.child.is_some());
            if !is_running || start.elapsed() >= timeout {
                return signalled_count;
            }
            self.monitor.unpark();
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Kills the nodes and returns the number that were running.
    pub fn kill_nodes(&self, names: &[String]) -> usize {
        self.stop_nodes(names, Signal::KILL, Duration::from_secs(60))
    }

    pub(crate) fn kill_all_nodes(&self) {
        let names: Vec<String> = self.lock_state().processes.keys().cloned().collect();
        self.kill_nodes(&names);
    }

    /// Starts the missing `expected_nodes` of `config` and asks all others to drain for good, without waiting.
    pub fn set_nodes(&self, config: &ClusterConfig, expected_nodes: Vec<NodeSpec>) {
        let mut removed_names = BTreeSet::from_iter(self.list_names(|node| !node.is_assigned));
        for node in expected_nodes {
            removed_names.remove(&node.name);
            let is_draining = self
                .lock_state()
                .processes
                .get(&node.name)
                .is_some_and(|process| {
                    process.start_at.is_none() || process.removal_file.is_some()
                });
            if is_draining {
                // Turns the removal into a restart.
                self.signal_nodes(std::slice::from_ref(&node.name), Signal::USR2);
            }
            self.add_node(node, LaunchOptions::default());
        }
        let removed_names = Vec::from_iter(removed_names);
        let previous_config = std::mem::replace(&mut self.lock_state().config, config.clone());
        self.update_processes(&removed_names, |process| {
            if matches!(process.node.kind, NodeKind::Log { .. })
                && process.start_at.is_some()
                && process.removal_file.is_none()
            {
                let path = get_removal_path(config, &process.node.name);
                match previous_config.save(&path) {
                    Ok(()) => process.removal_file = Some(path),
                    Err(error) => tracing::error!("{error:#}"),
                }
            }
        });
        self.stop_nodes(&removed_names, Signal::USR1, Duration::ZERO);
    }

    /// Starts the log replicas that are assigned to a pool's host, and stops those that no longer are.
    pub fn set_assigned_replicas(&self, replicas: Vec<NodeSpec>) {
        let removed_names = self.list_names(|node| {
            node.is_assigned && !replicas.iter().any(|other| other.name == node.name)
        });
        self.stop_nodes(&removed_names, Signal::TERM, Duration::ZERO);
        (self.lock_state().processes)
            .retain(|name, process| process.child.is_some() || !removed_names.contains(name));
        for node in replicas {
            if !self.lock_state().processes.contains_key(&node.name) {
                self.add_node(node, LaunchOptions::default());
            }
        }
    }

    /// Lists the names of the selected nodes, running or not.
    pub fn list_names(&self, is_selected: impl Fn(&NodeSpec) -> bool) -> Vec<String> {
        self.list_nodes()
            .into_iter()
            .filter(is_selected)
            .map(|node| node.name)
            .collect()
    }

    /// Makes the members and the workers that follow membership reread the cluster file, and restarts the console.
    pub fn reload_nodes(&self) {
        let has_hosts = self.lock_state().config.hosts_path.is_some();
        for node in self.list_nodes() {
            let signal = match node.kind {
                NodeKind::Console => Signal::TERM,
                NodeKind::Worker { .. } if has_hosts => Signal::HUP,
                kind if kind.is_member() => Signal::HUP,
                _ => continue,
            };
            self.signal_nodes(&[node.name], signal);
        }
    }

    /// Lists the running nodes with their process ids.
    pub fn list_running_nodes(&self) -> Vec<(NodeSpec, u32)> {
        let state = self.lock_state();
        let processes = state.processes.values();
        processes
            .filter_map(|process| Some((process.node.clone(), process.child.as_ref()?.id())))
            .collect()
    }

    /// Returns the process id of the node `name`, if it is running.
    pub fn get_pid(&self, name: &str) -> Option<u32> {
        Some(self.lock_state().processes.get(name)?.child.as_ref()?.id())
    }

    fn list_nodes(&self) -> Vec<NodeSpec> {
        let state = self.lock_state();
        let processes = state.processes.values();
        processes.map(|process| process.node.clone()).collect()
    }

    /// Drains the selected nodes role by role, gateways first. A role that takes over `timeout` is killed.
    pub fn drain_nodes(&self, is_selected: impl Fn(&NodeSpec) -> bool, timeout: Duration) {
        let mut nodes = self.list_nodes();
        nodes.retain(is_selected);
        nodes.sort_by_key(|node| std::cmp::Reverse(node.kind));
        for group in nodes.chunk_by(|left, right| left.kind.command() == right.kind.command()) {
            let names: Vec<String> = group.iter().map(|node| node.name.clone()).collect();
            // SIGUSR1 makes the other members forget a gateway or controller as soon as it has exited.
            let signal = match group[0].kind {
                NodeKind::Gateway | NodeKind::Controller => Signal::USR1,
                _ => Signal::TERM,
            };
            self.stop_nodes(&names, signal, timeout);
            self.kill_nodes(&names);
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.kill_all_nodes();
    }
}

impl State {
    fn reap_and_spawn(&mut self) {
        let mut processes: Vec<&mut Process> = self.processes.values_mut().collect();
        // Workers start last, so that their first attempt to connect succeeds.
        processes.sort_by_key(|process| matches!(process.node.kind, NodeKind::Worker { .. }));
        for process in processes {
            if let Err(error) = process
                .reap_child(&self.config)
                .and_then(|()| process.spawn_if_due(&self.program, &self.config))
            {
                let crash = format!("{}: {error:#}", process.node.name);
                tracing::error!("{crash}");
                process.start_at = Some(Instant::now() + CRASH_RESTART_DELAY);
                self.first_crash.get_or_insert(crash);
            }
        }
    }
}

fn get_removal_path(config: &ClusterConfig, name: &str) -> PathBuf {
    config.get_data_path(&format!("run/{name}.toml"))
}

impl Process {
    fn new(node: NodeSpec, launch_options: LaunchOptions) -> Self {
        Self {
            node,
            child: None,
            past_cpu_seconds: 0.0,
            launch_options,
            start_at: None,
            removal_file: None,
        }
    }

    fn get_output_path(&self, config: &ClusterConfig) -> PathBuf {
        config.get_data_path(&format!("output/{}.log", self.node.name))
    }

    fn reap_child(&mut self, config: &ClusterConfig) -> Result<()> {
        let Some(child) = &mut self.child else {
            return Ok(());
        };
        // NOWAIT keeps the process in /proc until its CPU time has been read.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = rustix::process::waitid(WaitId::Pid(Pid::from_child(child)), options)?;
        // The stops of a child that this process traces are reported too.
        if status.is_none_or(|status| status.trapped()) {
            return Ok(());
        }
        self.past_cpu_seconds += read_cpu_seconds(child.id());
        let _ = std::fs::remove_file(get_pid_path(config, &self.node.name));
        let status = child.wait()?;
        self.child = None;
        if self.removal_file.is_some() {
            self.start_at = None;
            if let Some(path) = self.removal_file.take_if(|_| status.success()) {
                let _ = std::fs::remove_file(path);
            }
            if self.removal_file.is_some() {
                bail!("ended with {status} before it had drained");
            }
        }
        // A process that is starting has no handler for the supervisor's signals yet.
        if status.success()
            || [Signal::TERM, Signal::HUP, Signal::USR1, Signal::USR2]
                .iter()
                .any(|signal| status.signal() == Some(signal.as_raw()))
            || self.start_at.is_none()
        {
            return Ok(());
        }
        let output = std::fs::read_to_string(self.get_output_path(config)).unwrap_or_default();
        let lines: Vec<&str> = output.lines().collect();
        bail!(
            "ended with {status}:\n{}",
            lines[lines.len().saturating_sub(6)..].join("\n")
        )
    }

    fn spawn_if_due(&mut self, program: &Path, config: &ClusterConfig) -> Result<()> {
        if self.child.is_some()
            || self
                .start_at
                .is_none_or(|start_at| start_at > Instant::now())
        {
            return Ok(());
        }
        let output = File::options()
            .append(true)
            .create(true)
            .open(self.get_output_path(config))?;
        let wrapper = self.launch_options.wrapper.iter().map(Path::new);
        let command_line: Vec<&Path> = wrapper.chain([program]).collect();
        let mut command = Command::new(command_line[0]);
        command
            .args(&command_line[1..])
            .args([
                self.node.kind.command(),
                "--name",
                &self.node.name,
                "--config",
            ])
            .arg(config.find_current_path());
        if let NodeKind::Worker { stage } = self.node.kind {
            command.args(["--stage", stage.name()]);
        }
        if let Some(path) = &self.removal_file {
            command.arg("--removed-from").arg(path);
        }
        command
            .args(&self.launch_options.extra_arguments)
            .env("KILN_SUPERVISOR_PID", std::process::id().to_string());
        command.envs(
            config
                .hosts_path
                .as_ref()
                .map(|path| (HOSTS_PATH_VARIABLE, path)),
        );
        // Its own process group keeps Ctrl-C from reaching the child before the supervisor.
        command
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output);
        set_child_address_layout(&self.node);
        // The child inherits this thread's cores.
        let own_cores = sched_getaffinity(None)?;
        if let Some(cores) = &self.launch_options.cores {
            sched_setaffinity(None, cores)?;
        }
        let child = command
            .spawn()
            .inspect(|child| pin_child(&self.node, Pid::from_child(child), config.settings.calls))
            .map(|child| self.child.insert(child));
        if self.launch_options.cores.is_some() {
            sched_setaffinity(None, &own_cores)?;
        }
        let child = child.with_context(|| format!("cannot run {}", command_line[0].display()))?;
        Ok(std::fs::write(
            get_pid_path(config, &self.node.name),
            child.id().to_string(),
        )?)
    }
}
