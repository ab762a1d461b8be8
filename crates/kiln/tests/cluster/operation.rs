//! Changes to a running cluster, and operators' accidents.

use kiln_cluster::{ClusterConfig, Host};
use kiln_net::{ClusterAccess, Node, NodeOptions, read_clock};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use crate::directory::{ClusterDirectory, wait_until};

fn start_cluster() -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    directory
}

pub fn edit_file(directory: &ClusterDirectory, edit: impl FnOnce(&mut ClusterConfig)) {
    let mut config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    edit(&mut config);
    config.save(&config.path).unwrap();
}

pub fn read_pid(directory: &ClusterDirectory, name: &str) -> Pid {
    let path = directory
        .0
        .path()
        .join(format!(".kiln/data/run/{name}.pid"));
    Pid::from_raw(std::fs::read_to_string(path).unwrap().parse().unwrap()).unwrap()
}

pub fn read_status(directory: &ClusterDirectory) -> (bool, String) {
    let output = directory.run_command("cluster status");
    (
        output.status.success(),
        String::from_utf8(output.stdout).unwrap(),
    )
}

#[test]
fn cluster_stops_without_the_supervisor_pid_file() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "controller-z0m0-0");
    std::fs::remove_dir_all(directory.0.path().join(".kiln/data/run")).unwrap();
    assert_eq!(
        directory.read_output("cluster down"),
        "The nodes have stopped.\n"
    );
    assert!(test_kill_process(pid).is_err());
}

#[test]
fn reload_restarts_only_the_nodes_that_use_a_changed_secret() {
    let directory = start_cluster();
    let names = [
        "tool-z1m0-0",
        "tts-z1m0-0",
        "controller-z1m0-0",
        "log-z1m0-0",
        "gateway-z1m0-0",
    ];
    let old_pids = names.map(|name| read_pid(&directory, name));
    edit_file(&directory, |file| {
        file.settings.claims.token = Some("a-new-secret".to_owned())
    });
    directory.read_output("cluster reload");
    let has_restarted = names.map(|name| !old_pids.contains(&read_pid(&directory, name)));
    assert_eq!(has_restarted, [true, false, false, false, false]);
    wait_until(|| read_status(&directory).0);
    assert!(
        !directory
            .read_output("cluster reload")
            .contains("Restarting")
    );
}

#[test]
fn status_names_the_nodes_with_another_cluster_file() {
    let directory = start_cluster();
    edit_file(&directory, |file| file.settings.calls += 1);
    kill_process(read_pid(&directory, "log-z2m0-0"), Signal::HUP).unwrap();
    wait_until(|| {
        let (is_healthy, text) = read_status(&directory);
        !is_healthy && text.contains("cluster_file_differs: log-z2m0-0:")
    });
    directory.read_output("cluster reload");
    wait_until(|| read_status(&directory).0);
}

#[test]
fn restart_of_the_controllers_keeps_the_workers() {
    let directory = start_cluster();
    let read_pids =
        || ["controller-z0m0-0", "reasoning-z0m0-0"].map(|name| read_pid(&directory, name));
    let [controller_pid, worker_pid] = read_pids();
    directory.read_output("cluster restart --controllers");
    assert_ne!(read_pids()[0], controller_pid);
    assert_eq!(read_pids()[1], worker_pid);
}

#[test]
fn restart_names_a_missing_replica_instead_of_ending_its_quorum() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "log-z0m0-0");
    kill_process(read_pid(&directory, "log-z2m0-0"), Signal::STOP).unwrap();
    let output = directory.run_command("cluster restart");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success()
            && message.contains("log-z0m0-0 would interrupt calls")
            && message.contains("log-z2m0-0"),
        "{output:?}"
    );
    assert_eq!(read_pid(&directory, "log-z0m0-0"), pid);
}

#[test]
fn copied_file_with_one_unedited_host_does_not_join_the_original_cluster() {
    let (production, staging) = (ClusterDirectory::new(), ClusterDirectory::new());
    production.read_output("cluster certificates tls");
    let command = format!(
        "cluster up --calls=4 --set=tls_directory={}/tls",
        production.0.path().display()
    );
    production.read_output(&command);
    staging.read_output(&command);
    let original = ClusterConfig::load(&production.get_config_path(), &[]).unwrap();
    let expected_members = original.load_access().unwrap().seeds;
    let target = expected_members
        .iter()
        .find(|member| member.name == "controller-z2m0-0")
        .unwrap();
    edit_file(&staging, |file| {
        drop(
            file.topology
                .advertise
                .insert(target.name.clone(), target.address.clone()),
        )
    });
    for name in ["controller-z2m0-0", "log-z0m0-0", "gateway-z0m0-0"] {
        kill_process(read_pid(&staging, name), Signal::KILL).unwrap();
    }
    let output_path = original.get_data_path("output/controller-z2m0-0.log");
    wait_until(|| {
        std::fs::read_to_string(&output_path)
            .unwrap()
            .matches("belongs to another cluster")
            .count()
            >= 3
    });
    wait_until(|| {
        read_status(&staging)
            .1
            .contains("belongs to another cluster")
    });

    let access = ClusterAccess {
        seeds: vec![target.clone()],
        ..original.load_access().unwrap()
    };
    let mut client = Node::start(NodeOptions::for_client("test", 0, access)).unwrap();
    wait_until(|| {
        client.poll(read_clock()).unwrap();
        while client.next_event().is_some() {}
        client.members().len() == expected_members.len()
    });
    for member in client.members() {
        assert!(
            expected_members
                .iter()
                .any(|expected| expected.address == member.address),
            "{member:?}"
        );
    }
}

#[test]
fn reload_raises_the_rating_without_restarting_a_controller() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "controller-z1m0-0");
    edit_file(&directory, |file| file.settings.calls = 30);
    directory.read_output("cluster reload");
    wait_until(|| {
        let status: serde_json::Value =
            serde_json::from_slice(&directory.run_command("cluster status --json").stdout).unwrap();
        status["members"]["controller-z1m0-0"]["gauges"]["cluster_call_limit"].as_f64()
            >= Some(30.0)
    });
    assert_eq!(read_pid(&directory, "controller-z1m0-0"), pid);
}

#[test]
fn frozen_worker_is_not_ready() {
    let directory = start_cluster();
    kill_process(read_pid(&directory, "asr-z1m0-0"), Signal::STOP).unwrap();
    wait_until(|| {
        let (is_healthy, text) = read_status(&directory);
        !is_healthy && text.contains("2 of 3 ready") && text.contains("node_avoided: asr-z1m0-0")
    });
}

#[test]
fn gateway_grows_its_descriptor_table_before_its_first_call() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "gateway-z0m0-0").as_raw_nonzero();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let size = status.lines().find_map(|line| line.strip_prefix("FDSize:"));
    assert!(size.unwrap().trim().parse::<u32>().unwrap() >= 1024);
}

fn find_host<'a>(file: &'a mut ClusterConfig, name: &str) -> &'a mut Host {
    file.topology
        .hosts
        .iter_mut()
        .find(|host| host.name == name)
        .unwrap()
}

pub fn set_log_groups(directory: &ClusterDirectory, groups: &[u16]) {
    edit_file(directory, |file| {
        let hosts = file
            .topology
            .hosts
            .iter_mut()
            .filter(|host| !host.log_groups.is_empty());
        hosts.for_each(|host| host.log_groups = groups.to_vec());
    });
}

#[test]
fn reload_moves_the_nodes_of_a_host_whose_address_changed() {
    let directory = start_cluster();
    edit_file(&directory, |file| {
        find_host(file, "z1m0").address = "127.0.0.2".to_owned()
    });
    assert!(
        directory
            .read_output("cluster reload")
            .contains("Restarting log-z1m0-0")
    );
    wait_until(|| read_status(&directory).0);
}

#[test]
fn reload_waits_for_added_nodes_and_refuses_to_move_a_log_replica_onto_another() {
    let directory = start_cluster();
    set_log_groups(&directory, &[0, 1]);
    directory.read_output("cluster reload");
    let pid = read_pid(&directory, "log-z0m0-1");
    let assert_refused = |cause| {
        let output = directory.run_command("cluster reload");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(cause),
            "{output:?}"
        );
        assert_eq!(read_pid(&directory, "log-z0m0-1"), pid);
    };
    set_log_groups(&directory, &[1, 0]);
    assert_refused("change only the end");
    set_log_groups(&directory, &[0, 2]);
    assert_refused("let a removed log group drain");
    set_log_groups(&directory, &[0, 1]);
    edit_file(&directory, |file| {
        find_host(file, "z0m0").zone = 1;
        find_host(file, "z1m0").zone = 0;
    });
    assert_refused("cannot move to zone 1");
}

#[test]
fn reload_drains_a_host_that_the_file_no_longer_has() {
    let directory = start_cluster();
    edit_file(&directory, |file| {
        let mut host = find_host(file, "z0m0").clone();
        (host.name, host.gateways, host.controllers) = ("extra".to_owned(), 0, 0);
        (host.log_groups, host.console, host.claims_server) = (Vec::new(), false, false);
        file.topology.hosts.push(host);
    });
    directory.read_output("cluster down");
    directory.read_output("cluster up --host=extra --no-wait");
    let path = directory.0.path().join(".kiln/data/run/tts-extra-0.pid");
    wait_until(|| path.exists());
    edit_file(&directory, |file| drop(file.topology.hosts.pop()));
    let output = directory.run_command("cluster reload --host=extra");
    if output.status.success() {
        wait_until(|| !path.exists());
    }
    directory.read_output("cluster down --host=extra");
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn removed_log_replica_that_crashes_is_restarted_until_it_has_drained() {
    let directory = start_cluster();
    set_log_groups(&directory, &[0, 1]);
    directory.read_output("cluster reload");
    wait_until(|| read_status(&directory).0);
    let names = ["log-z0m0-1", "log-z1m0-1", "log-z2m0-1"];
    let pids = names.map(|name| read_pid(&directory, name));
    pids.iter()
        .for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    set_log_groups(&directory, &[0]);
    directory.read_output("cluster reload");
    let is_removal_pending = |pid: &Pid| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
        !status.unwrap().contains("ShdPnd:\t0000000000000000")
    };
    wait_until(|| pids.iter().all(is_removal_pending));
    pids.iter()
        .for_each(|&pid| kill_process(pid, Signal::KILL).unwrap());
    // The group counts as missing until two of its replicas have drained.
    wait_until(|| directory.run_command("calls list").status.success());
    let get_pid_path = |name| {
        directory
            .0
            .path()
            .join(format!(".kiln/data/run/{name}.pid"))
    };
    wait_until(|| names.iter().all(|name| !get_pid_path(name).exists()));
}

#[test]
fn nodes_start_through_the_symbolic_link_that_an_upgrade_switches() {
    let directory = ClusterDirectory::new();
    let link = directory.0.path().join("kiln");
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_kiln"), &link).unwrap();
    let output = std::process::Command::new(&link)
        .args(["cluster", "up", "--calls=4"])
        .current_dir(directory.0.path())
        .env_remove("KILN_CONFIG")
        .output();
    assert!(output.unwrap().status.success());
    let pid = read_pid(&directory, "controller-z0m0-0").as_raw_nonzero();
    let command_line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    assert_eq!(command_line.split('\0').next(), link.to_str());
}

#[test]
fn removed_log_replica_that_is_retired_counts_as_drained() {
    let directory = ClusterDirectory::new();
    let _ports = directory.write_config(&[]);
    let path = directory.0.path().join(".kiln/data/log-z0m0-0");
    std::fs::create_dir_all(&path).unwrap();
    std::fs::write(path.join("retired"), "successor").unwrap();
    let output = directory.run_command("log --name=log-z0m0-0");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("is retired"),
        "{output:?}"
    );
    directory.read_output("log --name=log-z0m0-0 --removed-from=.kiln/cluster.toml");
}

#[test]
fn removal_of_a_worker_outdates_the_others_of_its_stage_and_zone() {
    let directory = ClusterDirectory::new();
    let _ports = directory.write_config(&[]);
    let load_cluster = |worker_count| {
        edit_file(&directory, |file| {
            (find_host(file, "z0m0").workers).insert(kiln_protocol::node::Stage::Tts, worker_count);
        });
        kiln_cluster::Cluster::load(&directory.get_config_path()).unwrap()
    };
    let cluster = load_cluster(2);
    cluster.config.create_data_directories().unwrap();
    for node in &cluster.nodes {
        cluster.config.save_startup_settings(node).unwrap();
        std::fs::write(
            cluster
                .config
                .get_data_path(&format!("run/{}.pid", node.name)),
            "",
        )
        .unwrap();
    }
    let cluster = load_cluster(1);
    let nodes = cluster.list_outdated_nodes(None).unwrap();
    assert_eq!(
        Vec::from_iter(nodes.iter().map(|node| &node.name)),
        ["tts-z0m0-0"]
    );
}

#[test]
fn reload_refuses_a_setting_whose_variable_the_supervisor_lacks() {
    let directory = start_cluster();
    let mut text = std::fs::read_to_string(directory.get_config_path()).unwrap();
    text += "[agent.assistant.language_model]
        url = 'http://127.0.0.1:1/v1'
        model = 'test'
        api_key_env = 'TEST_MODEL_KEY'
        instructions = 'Answer briefly.'
        prompts.greeting = 'Hello.'";
    std::fs::write(directory.get_config_path(), text).unwrap();
    let run_command = |name| {
        directory
            .build_command(&[name])
            .env("TEST_MODEL_KEY", "key")
            .output()
            .unwrap()
    };
    let output = run_command("check");
    assert!(output.status.success(), "{output:?}");
    let output = run_command("reload");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("TEST_MODEL_KEY"),
        "{output:?}"
    );
}

#[test]
fn cluster_stops_after_its_data_directory_was_edited() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "controller-z0m0-0");
    edit_file(&directory, |file| {
        file.settings.data_directory = Some("larger".into())
    });
    let outputs = ["reload", "restart", "down"]
        .map(|command| directory.run_command(&format!("cluster {command}")));
    edit_file(&directory, |file| file.settings.data_directory = None);
    assert!(test_kill_process(pid).is_err(), "{outputs:?}");
    for output in &outputs[..2] {
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("`data_directory`"),
            "{output:?}"
        );
    }
}

#[test]
fn cluster_stops_although_its_file_does_not_parse() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "controller-z0m0-0");
    let path = directory.get_config_path();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path.with_file_name("other.toml"), "[").unwrap();
    std::fs::write(&path, "[").unwrap();
    let other_output = directory.run_command("cluster down --config=.kiln/other.toml");
    let was_running = test_kill_process(pid).is_ok();
    let output = directory.run_command("cluster down");
    std::fs::write(&path, text).unwrap();
    assert!(
        was_running && !other_output.status.success(),
        "{other_output:?}"
    );
    assert!(output.status.success(), "{output:?}");
    assert!(test_kill_process(pid).is_err());
}

#[test]
fn reload_follows_a_switched_directory_link_and_refuses_another_file() {
    let directory = ClusterDirectory::new();
    let run_script = |script| crate::storage::run_script(&directory, script);
    run_script("mkdir first; ln -s first .kiln");
    let path = directory.0.path().display();
    directory.read_output(&format!(
        "cluster up --calls=3 --set=data_directory={path}/data"
    ));
    run_script("cp -r first second; sed -i 's/^calls = 3/calls = 6/' second/cluster.toml");
    let output = directory.run_command("cluster reload --config=second/cluster.toml");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("first/cluster.toml"),
        "{output:?}"
    );
    run_script("ln -sfn second .kiln");
    directory.read_output("cluster reload");
    wait_until(|| {
        let output = directory.run_command("cluster status --json").stdout;
        String::from_utf8_lossy(&output)
            .matches("\"call_capacity\": 2.0")
            .count()
            == 3
    });
}

#[test]
fn node_rejoins_after_a_switched_link_changed_the_default_archives_path() {
    let directory = ClusterDirectory::new();
    let run_script = |script| crate::storage::run_script(&directory, script);
    run_script("mkdir first data; ln -s first .kiln; ln -s ../data first/data");
    directory.read_output("cluster up --calls=4");
    run_script("cp -a first second; ln -sfn second .kiln");
    let pid = read_pid(&directory, "controller-z0m0-0");
    kill_process(pid, Signal::KILL).unwrap();
    wait_until(|| {
        test_kill_process(pid).is_err()
            && directory
                .run_command("cluster status --config=first/cluster.toml")
                .status
                .success()
    });
}

#[test]
fn reload_returns_only_after_the_console_has_restarted() {
    let directory = start_cluster();
    let pid = read_pid(&directory, "console-z0m0-0");
    directory.read_output("cluster reload");
    assert_ne!(read_pid(&directory, "console-z0m0-0"), pid);
}

#[test]
fn node_restarts_after_the_previous_release_is_deleted() {
    let directory = ClusterDirectory::new();
    let run_script = |script| crate::storage::run_script(&directory, script);
    run_script(
        "mkdir first data shared; touch shared/kiln-archive; ln -s first .kiln; ln -s ../data first/data; echo old > first/token",
    );
    directory.read_output(&format!(
        "cluster up --calls=4 --set=archive.directory={}/shared --set=gateway.twilio.auth_token_file=token",
        directory.0.path().display()
    ));
    run_script("cp -a first second; echo new > second/token");
    let output = directory.run_command("cluster reload --config=second/cluster.toml");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("named files"),
        "{output:?}"
    );
    run_script("ln -sfn second .kiln");
    directory.read_output("cluster reload");
    run_script("rm -r first");
    let pid = read_pid(&directory, "controller-z0m0-0");
    kill_process(pid, Signal::KILL).unwrap();
    wait_until(|| test_kill_process(pid).is_err() && read_status(&directory).0);
}
