//! Hosts that join and leave, each with its own supervisor and loopback address.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::process::Child;

use kiln_cluster::{Cluster, NodeKind};
use kiln_protocol::node::Stage;
use rustix::process::{Pid, Signal, kill_process};

use crate::directory::{ClusterDirectory, wait_until};

const NODES: &str = "gateways = 1\ncontrollers = 1\nworkers = { asr = 1, turn_detector = 1, reasoning = 1, tts = 1, tool = 1 }";

/// Host `index` is named `hINDEX`, and is in zone `index % 3`.
struct Hosts {
    directory: ClusterDirectory,
    /// The first three bytes of the addresses.
    network: String,
    supervisors: BTreeMap<String, Child>,
}

impl Hosts {
    fn new() -> Self {
        let [second, third] = rand::random::<[u8; 2]>();
        Self {
            directory: ClusterDirectory::new(),
            network: format!("127.{}.{third}", second.max(1)),
            supervisors: BTreeMap::new(),
        }
    }

    fn get_address(&self, index: u32) -> String {
        format!("{}.{}", self.network, index + 1)
    }

    fn format_declared_host(&self, index: u32, nodes: &str) -> String {
        let (address, zone) = (self.get_address(index), index % 3);
        format!("[[host]]\nname = 'h{index}'\naddress = '{address}'\nzone = {zone}\n{nodes}\n")
    }

    fn write_file(&self, text: &str) {
        let path = self.directory.get_config_path();
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, text).unwrap();
    }

    /// Writes a file with the pool `main`, and starts the claims server as host 99.
    fn start_pool_cluster(settings: &str) -> Self {
        let mut hosts = Self::new();
        let claims_host = hosts.format_declared_host(99, "claims_server = true");
        hosts.write_file(&format!(
            "{settings}\nclaims.max_in_flight = 12\n{claims_host}[pool.main]\ncalls = 10\nlog_replicas = 1\n{NODES}\n"
        ));
        if settings.contains("tls_directory") {
            hosts
                .directory
                .read_output("cluster certificates .kiln/tls");
        }
        hosts.start_host(99, "");
        hosts
    }

    fn format_pool_options(&self, index: u32) -> String {
        format!(
            " --pool main --zone {} --address {}",
            index % 3,
            self.get_address(index)
        )
    }

    fn start_host(&mut self, index: u32, options: &str) {
        let supervisor = self
            .directory
            .spawn_command(&format!("cluster run --host h{index}{options}"));
        self.supervisors.insert(format!("h{index}"), supervisor);
    }

    fn start_pool_hosts(&mut self, indexes: std::ops::Range<u32>) {
        for index in indexes {
            self.start_host(index, &self.format_pool_options(index));
        }
    }

    fn stop_hosts(&mut self, indexes: std::ops::Range<u32>, signal: Signal) {
        let supervisors =
            indexes.map(|index| self.supervisors.remove(&format!("h{index}")).unwrap());
        let supervisors = Vec::from_iter(supervisors);
        for supervisor in &supervisors {
            kill_process(Pid::from_child(supervisor), signal).unwrap();
        }
        for mut supervisor in supervisors {
            wait_until(|| supervisor.try_wait().unwrap().is_some());
            assert_eq!(supervisor.wait().unwrap().success(), signal == Signal::TERM);
        }
    }

    fn wait_for_rating(&self, call_count: u32) {
        wait_until(|| {
            let output = self.directory.run_command("cluster status --json");
            output.status.success()
                && serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["calls"]
                    == call_count
        });
    }

    fn place_call(&self) {
        std::fs::write(
            self.directory.0.path().join("call.toml"),
            "[[turn]]\nsay = 'My policy number is 482 1930 775.'",
        )
        .unwrap();
        self.directory.read_output("call call.toml");
    }

    fn fetch_page(&self, index: u32, path: &str) -> String {
        let mut stream = std::net::TcpStream::connect((self.get_address(index), 7039)).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    fn read_pids(&self, index: u32) -> Vec<String> {
        let cluster = Cluster::load(&self.directory.get_config_path()).unwrap();
        let nodes = cluster
            .list_host_nodes(Some(&format!("h{index}")))
            .into_iter();
        let paths = nodes
            .filter(|node| !node.is_assigned)
            .map(|node| kiln_cluster::get_pid_path(&cluster.config, &node.name));
        paths
            .map(|path| std::fs::read_to_string(path).unwrap())
            .collect()
    }

    /// Returns whether each controller of the hosts `indexes` answers, and has a worker of every stage that does not drain.
    fn has_every_stage(&self, indexes: std::ops::Range<u32>) -> bool {
        let cluster = Cluster::load(&self.directory.get_config_path()).unwrap();
        let status = cluster.fetch_status().unwrap();
        indexes.into_iter().all(|index| {
            status
                .members
                .get(&format!("{}-h{index}-0", NodeKind::Controller.command()))
                .is_some_and(|controller| {
                    let has_stage = |stage: &Stage| {
                        (controller.workers.values())
                            .any(|load| load.stage() == *stage && !load.is_draining)
                    };
                    Stage::ALL.iter().all(has_stage)
                })
        })
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for supervisor in self.supervisors.values_mut() {
            drop(supervisor.kill().and_then(|()| supervisor.wait()));
        }
    }
}

#[test]
fn controllers_keep_every_stage_when_declared_hosts_stop_or_fail() {
    let mut hosts = Hosts::new();
    let format_host = |index| {
        let log_groups = if index < 3 { "[0]" } else { "[]" };
        hosts.format_declared_host(
            index,
            &format!(
                "{NODES}\nlog_groups = {log_groups}\nclaims_server = {}",
                index == 0
            ),
        )
    };
    hosts.write_file(&format!(
        "calls = 30\n{}",
        String::from_iter((0..9).map(format_host))
    ));
    (0..9).for_each(|index| {
        hosts.start_host(
            index,
            if index == 1 {
                " --public-ip 127.0.9.9"
            } else {
                ""
            },
        )
    });
    hosts.wait_for_rating(30);
    wait_until(|| {
        hosts
            .fetch_page(0, "/dispatcher.list")
            .matches("sip:")
            .count()
            == 9
    });
    assert!(hosts.fetch_page(2, "/gateways").contains("127.0.9.9:7043"));
    let pids = hosts.read_pids(0);

    hosts.stop_hosts(6..9, Signal::TERM);
    wait_until(|| hosts.has_every_stage(0..6));
    hosts.stop_hosts(3..6, Signal::KILL);
    wait_until(|| {
        hosts.has_every_stage(0..3)
            && hosts
                .fetch_page(0, "/dispatcher.list")
                .matches("sip:")
                .count()
                == 3
    });
    hosts.place_call();
    assert_eq!(hosts.read_pids(0), pids);
}

#[test]
fn pool_grows_and_replaces_its_first_hosts_without_a_restart() {
    let mut hosts = Hosts::start_pool_cluster("");
    wait_until(|| {
        hosts
            .directory
            .run_command("cluster status --host h99")
            .status
            .success()
    });
    let output = hosts.directory.run_command("cluster status");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("no_capacity"));
    hosts.start_pool_hosts(0..3);
    hosts.wait_for_rating(30);
    hosts.place_call();
    let pids = hosts.read_pids(0);

    hosts.start_pool_hosts(3..6);
    hosts.wait_for_rating(60);
    assert_eq!(hosts.read_pids(0), pids);
    let metrics = hosts.fetch_page(4, "/metrics");
    for line in [
        "kiln_pool_hosts_needed{pool=\"main\"} 3\n",
        "kiln_cluster_calls_rated 60\n",
    ] {
        assert!(metrics.contains(line), "{metrics}");
    }

    hosts.stop_hosts(0..3, Signal::TERM);
    hosts.wait_for_rating(30);
    assert!(
        hosts
            .fetch_page(5, "/metrics")
            .contains("state=\"left\"} 3\n")
    );

    // A host that has left returns with its disk, and takes the place of the other host of its zone.
    hosts.start_pool_hosts(0..1);
    hosts.wait_for_rating(40);
    hosts.stop_hosts(3..4, Signal::TERM);
    hosts.wait_for_rating(30);
    hosts.place_call();
    let calls = hosts.directory.read_json("calls list");
    assert_eq!(calls["calls"].as_array().unwrap().len(), 2, "{calls}");
}

#[test]
fn hosts_that_all_stop_during_a_call_report_that_their_disks_are_needed() {
    let mut hosts = Hosts::start_pool_cluster("");
    hosts.start_pool_hosts(0..3);
    hosts.wait_for_rating(30);
    let mut caller = hosts.directory.spawn_command("call kiara");
    let count_calls = |hosts: &Hosts, state| {
        hosts
            .directory
            .read_output("calls list")
            .matches(state)
            .count()
    };
    wait_until(|| count_calls(&hosts, "+1555") == 1);
    let mut supervisors =
        Vec::from_iter((0..3).map(|index| hosts.supervisors.remove(&format!("h{index}")).unwrap()));
    for supervisor in &supervisors {
        kill_process(Pid::from_child(supervisor), Signal::TERM).unwrap();
    }
    for supervisor in &mut supervisors {
        wait_until(|| supervisor.try_wait().unwrap().is_some());
    }
    caller.kill().and_then(|()| caller.wait()).unwrap();
    for supervisor in &mut supervisors {
        assert_eq!(supervisor.wait().unwrap().code(), Some(2));
    }

    hosts.start_pool_hosts(0..3);
    hosts.wait_for_rating(30);
    wait_until(|| count_calls(&hosts, "archived") == 1);
}

#[test]
fn host_with_other_settings_or_certificates_or_a_used_name_is_refused() {
    let hosts = Hosts::start_pool_cluster("tls_directory = 'tls'");
    wait_until(|| {
        hosts
            .directory
            .0
            .path()
            .join(".kiln/data/run/h99.hosts")
            .exists()
    });
    hosts
        .directory
        .read_output("cluster certificates .kiln/other");
    let options = hosts.format_pool_options(0);
    hosts
        .directory
        .read_output(&format!("cluster up --no-wait --host h0{options}"));
    let text = std::fs::read_to_string(hosts.directory.get_config_path()).unwrap();
    let text = format!("data_directory = 'other-data'\narchive.directory = 'data/archive'\n{text}");
    let other_archive = hosts.directory.0.path().join(".kiln/other-archive");
    std::fs::create_dir(&other_archive).unwrap();
    std::fs::write(other_archive.join("kiln-archive"), "").unwrap();
    let cases = [
        (
            "h1",
            "max_in_flight = 12",
            "max_in_flight = 13",
            "every running host in `claims`",
        ),
        (
            "h1",
            "'tls'",
            "'other'",
            "`tls_directory` must hold this cluster's",
        ),
        (
            "h1",
            "data/archive",
            "other-archive",
            "belongs to another cluster",
        ),
        (
            "h1",
            "'tls'",
            "'tls/worker'",
            "holds a worker's certificate",
        ),
        ("h0", "", "", "has this name"),
    ];
    let messages = cases.map(|(name, from, to, _)| {
        std::fs::write(
            hosts.directory.0.path().join(".kiln/other.toml"),
            text.replace(from, to),
        )
        .unwrap();
        let options = hosts.format_pool_options(1);
        let output = hosts.directory.run_command(&format!(
            "cluster up --no-wait --config .kiln/other.toml --host {name}{options}"
        ));
        hosts.directory.run_command(&format!(
            "cluster down --config .kiln/other.toml --host {name}"
        ));
        String::from_utf8(output.stderr).unwrap()
    });
    hosts.directory.read_output("cluster down --host h0");
    for (message, (.., expected)) in messages.iter().zip(cases) {
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn failed_host_returns_at_once_without_its_disk_and_recovers_its_replica() {
    let mut hosts = Hosts::start_pool_cluster("");
    hosts.start_pool_hosts(0..3);
    hosts.wait_for_rating(30);
    hosts.stop_hosts(2..3, Signal::KILL);
    let data_directory = hosts.directory.0.path().join(".kiln/data");
    std::fs::rename(
        data_directory.join("host-h2"),
        hosts.directory.0.path().join("lost"),
    )
    .unwrap();
    hosts.start_pool_hosts(2..3);
    wait_until(|| {
        let supervisor = hosts.supervisors.get_mut("h2").unwrap();
        assert_eq!(supervisor.try_wait().unwrap(), None);
        data_directory.join("host-h2/log-group-1024").exists()
    });
    hosts.wait_for_rating(30);
}

#[test]
fn pool_group_that_has_lost_two_hosts_is_reported_until_it_is_forgotten() {
    let mut hosts = Hosts::start_pool_cluster("");
    hosts.start_pool_hosts(0..3);
    hosts.wait_for_rating(30);
    hosts.place_call();
    let read_error = |hosts: &Hosts, arguments: &str| {
        let output = hosts.directory.run_command(arguments);
        assert!(!output.status.success(), "{arguments}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(read_error(&hosts, "archive forget-group 1024 --yes").contains("has a quorum"));
    assert!(read_error(&hosts, "archive replace-replica 7 --zone 0 --yes").contains("no pool has"));

    hosts.stop_hosts(0..2, Signal::KILL);
    wait_until(|| !hosts.directory.run_command("actions list").status.success());
    assert!(read_error(&hosts, "actions list").contains("log groups [1024]"));
    hosts
        .directory
        .read_output("archive forget-group 1024 --yes");
    hosts.start_pool_hosts(3..5);
    wait_until(|| {
        hosts
            .directory
            .run_command("call call.toml")
            .status
            .success()
    });
    hosts.directory.read_output("actions list");
}
