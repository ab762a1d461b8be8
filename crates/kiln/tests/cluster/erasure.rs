//! Erasure and retention with live calls, stopped replicas and no console.

use std::fs;

use kiln_archive::{Archive, Manifest};
use kiln_cluster::ClusterConfig;
use kiln_protocol::CallId;
use rustix::process::{Signal, kill_process};

use crate::directory::{ClusterDirectory, wait_until};
use crate::operation::{edit_file, read_pid};
use crate::released_data::extract_released_data;
use crate::storage::{read_incomplete_output, run_script};

fn open_archive(directory: &ClusterDirectory) -> Archive {
    let config = ClusterConfig::load(&directory.get_config_path(), &[]).unwrap();
    Archive::open(&config.load_archive_settings().unwrap()).unwrap()
}

#[test]
fn redial_is_not_erased_while_the_callers_payout_has_yet_to_be_parked() {
    const CALLER: &str = "+15550100004";
    // That caller's first call stays in its payout's hold.
    let directory = extract_released_data("0.2.0");
    directory.read_output("cluster up --calls=4 --set=controller.call.resume_timeout_ms=600000");
    let script = format!("caller_number = '{CALLER}'\n[[turn]]\nsay = 'My account is closed.'");
    fs::write(directory.0.path().join("redial.toml"), script).unwrap();
    wait_until(|| directory.run_command("call redial.toml").status.success());
    let calls = directory.read_json(&format!("calls list --caller={CALLER}"));
    let redial_id: CallId = calls["calls"][0]["id"].as_str().unwrap().parse().unwrap();
    let archive = open_archive(&directory);
    wait_until(|| archive.has_manifest(redial_id).unwrap());
    for target in [redial_id.to_string(), format!("--caller={CALLER}")] {
        let output = read_incomplete_output(&directory, &format!("calls erase {target} --yes"));
        assert!(
            output.contains("Calls erased: 0")
                && output.contains(&format!("{redial_id} has a parked action, or forbids")),
            "{output}"
        );
    }
    let pack_id = archive.read_manifest(redial_id).unwrap().unwrap().parts[0].pack_id;
    assert!(
        archive
            .list_pack_callers(pack_id)
            .unwrap()
            .contains(&(redial_id, Some(CALLER.into())))
    );
}

#[test]
fn log_replicas_enforce_retention_without_a_console() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    let archive = open_archive(&directory);
    let [old_id, recent_id] = [3, 1].map(|age_days| {
        let call_id = CallId::new(kiln_net::read_unix_ms() - age_days * 86_400_000, 0, 1);
        archive
            .put_manifest(&Manifest {
                call_id,
                ..Default::default()
            })
            .unwrap();
        call_id
    });
    edit_file(&directory, |file| {
        file.topology
            .hosts
            .iter_mut()
            .for_each(|host| host.console = false);
        file.settings
            .console
            .insert("retention_days".into(), 2.into());
    });
    directory.read_output("cluster reload");
    let is_erased = |id| {
        archive
            .read_manifest(id)
            .unwrap()
            .unwrap()
            .erased_unix_ms
            .is_some()
    };
    wait_until(|| is_erased(old_id));
    assert!(!is_erased(recent_id));
}

fn has_journaled_number(directory: &ClusterDirectory) -> bool {
    let script = "grep -rl 15550100001 .kiln/data/log-z0m0-0 || true";
    !run_script(directory, script).is_empty()
}

fn erase_call_of_stopped_replica() -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    let script = "caller_number = '+15550100001'\n[[turn]]\nsay = 'Hello.'";
    fs::write(directory.0.path().join("call.toml"), script).unwrap();
    wait_until(|| {
        directory.run_command("call call.toml").status.success() && has_journaled_number(&directory)
    });
    kill_process(read_pid(&directory, "log-z0m0-0"), Signal::STOP).unwrap();
    wait_until(|| {
        directory
            .run_command("calls erase --caller=+15550100001 --yes")
            .status
            .success()
    });
    directory
}

#[test]
fn stopped_replica_drops_an_erased_call_once_it_has_restarted() {
    let directory = erase_call_of_stopped_replica();
    assert!(has_journaled_number(&directory));
    kill_process(read_pid(&directory, "log-z0m0-0"), Signal::KILL).unwrap();
    wait_until(|| !has_journaled_number(&directory));
}

#[test]
#[should_panic(expected = "a journal holds the erased caller's number")]
fn known_issue_erasure_reaches_a_stopped_replica() {
    assert!(
        !has_journaled_number(&erase_call_of_stopped_replica()),
        "a journal holds the erased caller's number"
    );
}
