//! Accidents with the archive and with log groups.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use kiln_archive::Archive;
use kiln_cluster::ClusterConfig;
use kiln_protocol::CallId;
use rustix::process::{Signal, kill_process};

use crate::directory::{ClusterDirectory, wait_until};
use crate::operation::{read_status, set_log_groups};
use crate::released_data::extract_released_data;

fn get_archive_path(directory: &ClusterDirectory) -> PathBuf {
    directory.0.path().join(".kiln/data/archive")
}

/// Returns the output and the warnings of a command that must report an incomplete result.
pub fn read_incomplete_output(directory: &ClusterDirectory, arguments: &str) -> String {
    let output = directory.run_command(arguments);
    assert_eq!(
        output.status.code(),
        Some(1),
        "kiln {arguments}: {output:?}"
    );
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

pub fn wait_until_all_calls_are_archived(directory: &ClusterDirectory) {
    wait_until(|| {
        let output = directory.run_command("calls list").stdout;
        String::from_utf8_lossy(&output).matches("archived").count() == 4
    });
}

/// Another test's cluster may have taken the ports of the stopped one, and is waited for.
fn restart_cluster(directory: &ClusterDirectory) {
    wait_until(|| {
        let output = directory.run_command("cluster up");
        let is_in_use =
            String::from_utf8_lossy(&output.stderr).contains("in use by another cluster");
        assert!(output.status.success() || is_in_use, "{output:?}");
        !is_in_use
    });
}

pub fn run_script(directory: &ClusterDirectory, script: &str) -> String {
    let output = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory.0.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn live_call_whose_packs_are_lost_is_closed_and_its_payout_is_listed() {
    let directory = extract_released_data("0.1.0");
    fs::remove_dir_all(get_archive_path(&directory).join("packs")).unwrap();
    directory.read_output("cluster up --calls=4");
    wait_until_all_calls_are_archived(&directory);
    let parked = directory.read_json("actions list");
    assert_eq!(parked["actions"].as_array().unwrap().len(), 2);
    let call_id = parked["actions"][1]["call_id"].as_str().unwrap();
    assert!(
        read_incomplete_output(&directory, &format!("calls show {call_id}"))
            .contains("no audio from 0 to")
    );
    assert!(read_incomplete_output(&directory, "archive verify").contains("packs/"));
}

#[test]
fn backup_is_verified_and_restored_and_only_the_owner_can_read_it() {
    let directory = extract_released_data("0.1.0");
    run_script(&directory, "chmod -R go= .kiln");
    directory.read_output("cluster up --calls=4");
    wait_until_all_calls_are_archived(&directory);
    let read_lists = || ["calls list", "actions list"].map(|command| directory.read_json(command));
    let expected = read_lists();
    run_script(
        &directory,
        "cp -a .kiln/data/archive backup; rm -r .kiln/data/archive",
    );
    assert!(!directory.run_command("calls list").status.success());
    directory.read_output("cluster down");
    assert!(!get_archive_path(&directory).exists());

    run_script(&directory, "cp -a backup .kiln/data/archive");
    assert!(
        directory
            .read_output("archive verify --offline")
            .contains("Problems: 0.")
    );
    restart_cluster(&directory);
    assert_eq!(read_lists(), expected);
    assert_eq!(run_script(&directory, "find .kiln/data -perm /077"), "");
}

#[test]
fn log_group_that_is_dropped_without_a_drain_is_reported() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    let mut config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let archive = Archive::open(&config.load_archive_settings().unwrap()).unwrap();
    let supervisor = kiln_cluster::find_supervisor(&config, None).unwrap();
    let mut set_groups = |groups: &[u16]| {
        for host in config
            .topology
            .hosts
            .iter_mut()
            .filter(|host| !host.log_groups.is_empty())
        {
            host.log_groups = groups.to_vec();
        }
        config.save(&config.path).unwrap();
    };
    for groups in [&[0, 1, 2][..], &[0, 1]] {
        set_groups(groups);
        directory.read_output("cluster reload");
        wait_until(|| {
            archive.list_active_groups().unwrap() == groups
                && directory.run_command("cluster status").status.success()
        });
    }
    // A restore brings back the drained group's entries, and loses the record of its removal.
    let list_removals =
        "find .kiln/data/archive/documents -name 'removal-2-*' ! -name '*#*' || true";
    wait_until(|| run_script(&directory, list_removals).lines().count() == 3);
    (0..3).for_each(|slot| archive.activate_slot(2, slot).unwrap());
    run_script(&directory, &format!("rm $({list_removals})"));
    wait_until(|| archive.list_active_groups().unwrap() == [0, 1]);

    kill_process(supervisor, Signal::KILL).unwrap();
    set_groups(&[0]);
    wait_until(|| directory.run_command("cluster up").status.success());
    assert!(
        read_incomplete_output(&directory, "cluster status")
            .contains("log_group_missing: log group 1")
    );
    assert!(read_incomplete_output(&directory, "actions list").contains("log groups [1]"));
    assert!(
        read_incomplete_output(&directory, "actions execute-batch --operator=test")
            .contains("log groups [1]")
    );
    directory.read_output("archive forget-group 1 --yes");
    directory.read_output("actions list");
}

#[test]
fn payout_is_not_executed_while_its_caller_is_on_another_call() {
    let directory = extract_released_data("0.2.0");
    directory.read_output("cluster up --calls=4 --set=controller.call.resume_timeout_ms=600000");
    wait_until(|| {
        directory
            .run_command("actions list")
            .stdout
            .starts_with(b"ID")
    });
    let action = directory.read_json("actions list")["actions"][0].clone();
    let script = format!(
        "caller_number = {}\n[[turn]]\nsay = 'Hello.'",
        action["caller"]
    );
    fs::write(directory.0.path().join("redial.toml"), script).unwrap();
    let mut caller = directory.spawn_command("call redial.toml");
    let list_command = format!("calls list --caller={}", action["caller"].as_str().unwrap());
    wait_until(|| {
        directory.read_json(&list_command)["calls"]
            .as_array()
            .unwrap()
            .len()
            == 2
    });
    // The call stays open, and waits for its client.
    caller.kill().unwrap();
    caller.wait().unwrap();
    let command = format!(
        "actions resolve {} --execute --operator=test --reviewed-audio --verified-unapplied",
        action["id"].as_str().unwrap()
    );
    assert!(read_incomplete_output(&directory, &command).contains("is in progress"));
}

#[test]
fn log_replicas_keep_a_revocation_that_only_they_have_seen() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    let mut config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    config
        .topology
        .hosts
        .iter_mut()
        .for_each(|host| host.console = false);
    config.save(&config.path).unwrap();
    // The commands run as on another host, which has its own data directory.
    config.settings.data_directory = Some("other".into());
    config
        .settings
        .archive
        .insert("directory".into(), "data/archive".into());
    config
        .save(&config.resolve_path("other.toml".as_ref()))
        .unwrap();
    let run_operators = |arguments| {
        directory.read_output(&format!("operators --config=.kiln/other.toml {arguments}"))
    };
    directory.read_output("cluster reload");
    wait_until(|| run_script(&directory, "find .kiln/data/run -name 'console-*.pid'").is_empty());
    run_operators("add former --role=administrator");
    run_script(&directory, "cp -a .kiln/data/archive backup");
    run_operators("revoke former");
    wait_until(|| {
        !run_script(
            &directory,
            "find .kiln/data/safeguards -name 'revocation-*'",
        )
        .is_empty()
    });
    directory.read_output("cluster down");
    run_script(
        &directory,
        "rm -r .kiln/other .kiln/data/archive; cp -a backup .kiln/data/archive",
    );
    restart_cluster(&directory);
    wait_until(|| !run_operators("list").contains("former"));
}

#[test]
fn nodes_of_a_new_shared_directory_start_with_its_id() {
    let directory = ClusterDirectory::new();
    run_script(&directory, "mkdir shared; touch shared/kiln-archive");
    let setting = format!("archive.directory={}/shared", directory.0.path().display());
    directory.read_output(&format!("cluster up --calls=4 --set={setting}"));
    // Another cluster's directory has the same path on its own hosts.
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let mut cluster = kiln_cluster::Cluster::load(&config.path).unwrap();
    *cluster
        .access
        .id
        .as_mut()
        .unwrap()
        .archive_id
        .as_mut()
        .unwrap() ^= 1;
    let status = cluster.fetch_status().unwrap();
    assert_eq!(Vec::from_iter(status.members.into_keys()), [""; 0]);
}

#[test]
fn node_that_is_started_by_hand_gives_a_new_shared_directory_its_id() {
    let directory = ClusterDirectory::new();
    run_script(&directory, "mkdir shared; touch shared/kiln-archive");
    let path = directory.0.path().join("shared");
    let _ports = directory.write_config(&[&format!("archive.directory={}", path.display())]);
    let mut node = directory.spawn_command("controller --name=controller-z0m0-0");
    wait_until(|| read_status(&directory).1.contains("not ready"));
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(path.join("archive-id").exists());
}

#[test]
fn call_of_a_removed_log_group_is_listed_and_is_archived_after_a_supervisor_crash() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=40 --set=controller.call.resume_timeout_ms=600000");
    set_log_groups(&directory, &[0, 1]);
    directory.read_output("cluster reload");
    wait_until(|| read_status(&directory).0);
    let list_ids = || {
        let calls = directory.read_json("calls list")["calls"]
            .as_array()
            .unwrap()
            .clone();
        Vec::<CallId>::from_iter(
            calls
                .iter()
                .map(|call| call["id"].as_str().unwrap().parse().unwrap()),
        )
    };
    let call_id = loop {
        let call_ids = list_ids();
        if let Some(&call_id) = call_ids.iter().find(|id| id.log_group() == 1) {
            break call_id;
        }
        let mut caller = directory.spawn_command("call kiara");
        wait_until(|| list_ids().len() > call_ids.len() || caller.try_wait().unwrap().is_some());
        // The call stays open, and waits for its client.
        caller.kill().unwrap();
        caller.wait().unwrap();
    };
    set_log_groups(&directory, &[0]);
    directory.read_output("cluster reload");
    wait_until(|| {
        run_script(
            &directory,
            "find .kiln/data/run -name 'log-*.toml' -size +0",
        )
        .lines()
        .count()
            == 3
    });
    for command in [
        "calls list".to_owned(),
        format!("calls show {call_id} --json"),
    ] {
        wait_until(|| {
            let output = directory.run_command(&command);
            let text = String::from_utf8_lossy(&output.stdout);
            output.status.success() && text.contains(&call_id.to_string()) && text.contains("live")
        });
    }

    let path = directory.get_config_path();
    let config = ClusterConfig::load(&path, &[]).unwrap();
    kill_process(
        kiln_cluster::find_supervisor(&config, None).unwrap(),
        Signal::KILL,
    )
    .unwrap();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("resume_timeout_ms = 600000", "")).unwrap();
    wait_until(|| directory.run_command("cluster up").status.success());
    let archive = Archive::open(&config.load_archive_settings().unwrap()).unwrap();
    wait_until(|| archive.has_manifest(call_id).unwrap());
    wait_until(|| archive.list_active_groups().unwrap() == [0]);
}

#[test]
fn host_that_has_lost_the_mount_is_refused_by_another_cluster_with_its_archive_path() {
    assert_unmounted_host_is_refused(true);
}

#[test]
#[should_panic(expected = "the other cluster's controller answers")]
fn known_issue_host_that_never_had_the_mount_is_refused_by_another_cluster_with_its_archive_path() {
    assert_unmounted_host_is_refused(false);
}

fn assert_unmounted_host_is_refused(was_mounted: bool) {
    let directory = ClusterDirectory::new();
    run_script(&directory, "mkdir shared");
    let path = directory.0.path().join("shared");
    let _ports = directory.write_config(&[&format!("archive.directory={}", path.display())]);
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let load_id = || config.load_access().unwrap().id.unwrap().archive_id;
    if was_mounted {
        run_script(&directory, "touch shared/kiln-archive");
        config.assign_archive_id().unwrap();
        let mounted_id = load_id();
        run_script(&directory, "rm -r shared/*");
        assert_eq!(load_id(), mounted_id);
    }
    let unmounted = kiln_cluster::Cluster::load(&directory.get_config_path()).unwrap();
    run_script(&directory, "touch shared/kiln-archive");
    assert_eq!(
        load_id(),
        None,
        "a new archive must not inherit the saved id"
    );
    let mut node = directory.spawn_command("controller --name=controller-z0m0-0");
    wait_until(|| read_status(&directory).1.contains("not ready"));
    let has_answered = (0..20).any(|_| !unmounted.fetch_status().unwrap().members.is_empty());
    node.kill().unwrap();
    node.wait().unwrap();
    assert!(!has_answered, "the other cluster's controller answers");
}

#[test]
fn open_call_whose_lookup_of_the_policy_is_being_retried_needs_a_review() {
    let directory = extract_released_data("0.2.0");
    let claims_system = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = claims_system.local_addr().unwrap();
    directory.read_output(&format!(
        "cluster up --calls=4 --set=claims.url=http://{address}"
    ));
    let action = directory.read_json("actions list")["actions"][0].clone();
    let script = "caller_number = '+15550109999'\n[[turn]]\npress = '4821930775'";
    fs::write(directory.0.path().join("redial.toml"), script).unwrap();
    let read_newest_call_id = || directory.read_json("calls list")["calls"][0]["id"].clone();
    let mut redial = directory.spawn_command("call redial.toml");
    // The lookup fails before the call ends, so its state is read during the call.
    wait_until(|| {
        if redial.try_wait().unwrap().is_some() {
            redial = directory.spawn_command("call redial.toml");
        }
        let command = format!("calls show {}", read_newest_call_id().as_str().unwrap());
        directory.read_json(&command)["actions"][0]["state"] == "running"
    });
    let redial_id = read_newest_call_id();
    let command = format!(
        "actions resolve {} --execute --operator=test --verified-unapplied",
        action["id"].as_str().unwrap()
    );
    let output_during_lookup = read_incomplete_output(&directory, &command);
    redial.wait().unwrap();
    for output in [
        output_during_lookup,
        read_incomplete_output(&directory, &command),
    ] {
        assert!(output.contains(redial_id.as_str().unwrap()), "{output}");
    }
}

#[test]
fn payout_needs_verification_after_a_log_group_is_forgotten() {
    let directory = extract_released_data("0.2.0");
    directory.read_output("cluster up --calls=4");
    wait_until_all_calls_are_archived(&directory);
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    let archive = Archive::open(&config.load_archive_settings().unwrap()).unwrap();
    (0..3).for_each(|slot| archive.activate_slot(1, slot).unwrap());
    directory.read_output("archive forget-group 1 --yes");
    let command = format!(
        "actions resolve {} --execute --operator=test --reviewed-audio",
        directory.read_json("actions list")["actions"][1]["id"]
            .as_str()
            .unwrap()
    );
    let output = read_incomplete_output(&directory, &command);
    assert!(output.contains("later calls may have refused"), "{output}");
}

#[test]
fn no_node_is_restarted_onto_a_missing_or_different_archive() {
    let directory = ClusterDirectory::new();
    run_script(&directory, "mkdir shared; touch shared/kiln-archive");
    let path = directory.0.path().display();
    directory.read_output(&format!(
        "cluster up --calls=4 --set=archive.directory={path}/shared"
    ));
    let assert_refused = |cause| {
        let output = directory.run_command("cluster restart");
        assert!(
            output.stdout.is_empty() && String::from_utf8_lossy(&output.stderr).contains(cause),
            "{output:?}"
        );
    };
    run_script(&directory, "mv shared/kiln-archive .");
    assert_refused("is not mounted");
    crate::operation::edit_file(&directory, |file| file.settings.archive.clear());
    assert_refused("another archive");
}
