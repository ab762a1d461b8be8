//! Clusters that `kiln cluster up` starts.

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use kiln_cluster::ClusterConfig;
use rustix::process::{Pid, Resource, Rlimit, prlimit, test_kill_process};

use crate::directory::ClusterDirectory;

const RESERVATION_PORT_OFFSET: u16 = 39;

#[test]
fn ports_stay_reserved_from_their_selection_until_the_cluster_stops() {
    let first = ClusterDirectory::new();
    let mut start_command = first.build_command(&["up", "--calls=4"]).spawn().unwrap();
    let config = loop {
        let has_exited = start_command.try_wait().unwrap().is_some();
        match ClusterConfig::load(&first.get_config_path(), &[]) {
            Err(_) if !has_exited => {}
            result => break result.unwrap(),
        }
    };
    let reservation_port = config.topology.hosts[0].first_port + RESERVATION_PORT_OFFSET;
    let mut was_released = false;
    while start_command.try_wait().unwrap().is_none() && !was_released {
        was_released = TcpListener::bind((Ipv4Addr::LOCALHOST, reservation_port)).is_ok();
    }
    assert!(start_command.wait().unwrap().success());
    assert!(
        !was_released,
        "port {reservation_port} was free during the start"
    );

    // A stopped cluster whose ports were taken meanwhile must not join the cluster that has them.
    let second = ClusterDirectory::new();
    std::fs::create_dir(second.get_config_path().parent().unwrap()).unwrap();
    std::fs::copy(first.get_config_path(), second.get_config_path()).unwrap();
    for command in ["up", "run"] {
        let output = second.build_command(&[command]).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            message.contains("is in use by another cluster"),
            "{command}: {message}"
        );
    }
    assert!(first.build_command(&["status"]).status().unwrap().success());
}

#[test]
fn controller_survives_its_descriptor_limit() {
    let directory = ClusterDirectory::new();
    let status = directory.build_command(&["up", "--calls=4"]).status();
    assert!(status.unwrap().success());
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let pid_path = config.get_data_path("run/controller-z0m0-0.pid");
    let pid = std::fs::read_to_string(pid_path).unwrap().parse().unwrap();
    let pid = Pid::from_raw(pid).unwrap();
    let limit = Rlimit {
        current: Some(0),
        maximum: Some(0),
    };
    prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(test_kill_process(pid), Ok(()), "the controller exited");
}
