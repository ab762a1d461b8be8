//! Runs commands in a local cluster's directory.

use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(180);
/// A machine has ports for 26 local clusters.
const MAX_CLUSTER_COUNT: u32 = 20;

static CLUSTER_COUNT: Mutex<u32> = Mutex::new(0);
static CLUSTER_STOPPED: Condvar = Condvar::new();

/// The working directory of a local cluster, which stops when this is dropped.
pub struct ClusterDirectory(pub tempfile::TempDir);

impl ClusterDirectory {
    pub fn new() -> Self {
        let count = CLUSTER_COUNT.lock().unwrap();
        *CLUSTER_STOPPED
            .wait_while(count, |count| *count >= MAX_CLUSTER_COUNT)
            .unwrap() += 1;
        Self(tempfile::tempdir().unwrap())
    }

    /// Writes a cluster file without starting its nodes.
    pub fn write_config(&self, overrides: &[&str]) -> kiln_cluster::PortReservation {
        let options = kiln_cluster::LocalOptions {
            calls: 4,
            worker_counts: [3; _],
            overrides: overrides.iter().map(|text| text.parse().unwrap()).collect(),
            ..Default::default()
        };
        let (file, ports) =
            kiln_cluster::plan_local_cluster(&options, &self.get_config_path()).unwrap();
        std::fs::create_dir_all(self.0.path().join(".kiln")).unwrap();
        file.save(&self.get_config_path()).unwrap();
        ports
    }

    fn build_kiln_command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kiln"));
        command.current_dir(self.0.path()).env_remove("KILN_CONFIG");
        command
    }

    /// Builds a `kiln cluster` command.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.build_kiln_command();
        command.arg("cluster").args(arguments).stdout(Stdio::null());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_kiln_command()
            .args(arguments.split(' '))
            .output()
            .unwrap()
    }

    pub fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = self.build_kiln_command();
        command.args(arguments.split(' ')).stdout(Stdio::null());
        command.spawn().unwrap()
    }

    /// Returns the output of a command that must succeed.
    pub fn read_output(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "kiln {arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn read_json(&self, arguments: &str) -> serde_json::Value {
        serde_json::from_str(&self.read_output(&format!("{arguments} --json"))).unwrap()
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.0.path().join(".kiln/cluster.toml")
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        drop(self.build_command(&["down"]).output());
        *CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_STOPPED.notify_one();
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(
            start.elapsed() < TIMEOUT,
            "the condition is false after {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}
