//! Data that releases 0.1.0 (`da03fc8`), 0.2.0 (`54a6eee`) and `e43f86a1` wrote opens whole.
//!
//! Each `data.tar.gz` has the journals, archive and ledger of a cluster of that release, killed during a
//! payout's hold. It holds that live call, a paid one, a parked one and one without a payout.
//! `expected.json` has what the same release exported after a restart. Never regenerate them.

use std::process::Command;

use serde_json::Value;

use crate::directory::ClusterDirectory;
use crate::storage::{read_incomplete_output, wait_until_all_calls_are_archived};

const DATA_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");

/// Objects may have gained keys. Everything else must be equal.
fn assert_contains(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (_, Value::Object(fields)) => fields
            .iter()
            .for_each(|(key, value)| assert_contains(&actual[key], value)),
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            std::iter::zip(actual, expected)
                .for_each(|(actual, expected)| assert_contains(actual, expected))
        }
        _ => assert_eq!(actual, expected),
    }
}

fn assert_frames(directory: &ClusterDirectory, id: &str, expected: &Value) {
    directory.read_output(&format!("calls export {id} {id}.jsonl"));
    let lines = std::fs::read_to_string(directory.0.path().join(format!("{id}.jsonl"))).unwrap();
    let format_frame = |line| {
        let frame: Value = serde_json::from_str(line).unwrap();
        format!(
            "{} {} {} {}\n",
            frame["sequence"], frame["flags"], frame["client_clock_us"], frame["audio"]
        )
    };
    let frames: String = lines.lines().map(format_frame).collect();
    assert_eq!(lines.lines().count(), expected["frame_count"]);
    assert_eq!(
        format!("{:016x}", xxhash_rust::xxh3::xxh3_64(frames.as_bytes())),
        expected["frame_hash"]
    );
}

pub fn extract_released_data(version: &str) -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    let data_directory = directory.0.path().join(".kiln/data");
    std::fs::create_dir_all(&data_directory).unwrap();
    let status = Command::new("tar")
        .args([
            "-xzf",
            &format!("{DATA_DIRECTORY}/release-{version}/data.tar.gz"),
        ])
        .current_dir(&data_directory)
        .status();
    assert!(status.unwrap().success());
    directory
}

#[test]
fn released_calls_open_whole_and_their_parked_payouts_are_paid_once() {
    check_released_data("0.1.0", &["01a2f67907870000c7cf635186d3ac1d"]);
}

#[test]
fn calls_of_release_0_2_0_open_whole_with_the_agents_audio() {
    let directory = check_released_data(
        "0.2.0",
        &[
            "01a2f93aaf39000029655232372c54e9",
            "01a2f93b815200000a1cf22c0ab86e0e",
        ],
    );
    assert!(
        directory
            .read_output("operators list")
            .contains("approver@example.com")
    );
}

#[test]
fn calls_of_release_e43f86a1_open_whole() {
    check_released_data("e43f86a1", &[]);
}

fn assert_searches_find(directory: &ClusterDirectory, call: &Value) {
    let labels = &call["labels"];
    for (option, value) in [
        ("caller", &call["caller"]),
        ("policy", &labels["policy"]),
        ("claim", &labels["claim"]),
    ] {
        let output = directory.read_output(&format!(
            "calls list --{option}={}",
            value.as_str().unwrap()
        ));
        assert!(
            output.contains(call["id"].as_str().unwrap()),
            "--{option}={value}: {output}"
        );
    }
}

/// `later_call_ids` name the older parked payout's policy after its offer, and prove no approval.
fn check_released_data(version: &str, later_call_ids: &[&str]) -> ClusterDirectory {
    let directory = extract_released_data(version);
    directory.read_output("cluster up --calls=4");
    wait_until_all_calls_are_archived(&directory);

    let expected_calls =
        std::fs::read(format!("{DATA_DIRECTORY}/release-{version}/expected.json")).unwrap();
    for expected in serde_json::from_slice::<Vec<Value>>(&expected_calls).unwrap() {
        let id = expected["call"]["id"].as_str().unwrap();
        assert_contains(
            &directory.read_json(&format!("calls show {id}")),
            &expected["call"],
        );
        assert_frames(&directory, id, &expected);
        assert_searches_find(&directory, &expected["call"]);
        let path = directory.0.path().join(format!("{id}.wav"));
        std::fs::write(&path, "").unwrap();
        directory.read_output(&format!("calls export {id} {id}.wav"));
        assert_eq!(
            std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777,
            0o600
        );
        // Release 0.1.0 did not log the agent's audio.
        if version != "0.1.0" {
            let recording = std::fs::read(directory.0.path().join(format!("{id}.wav"))).unwrap();
            assert_eq!(
                format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&recording)),
                expected["wav_hash"]
            );
        }
        assert!(
            directory
                .read_output(&format!("wav decode {id}.wav"))
                .contains("flooded my kitchen")
        );
    }

    let parked = directory.read_json("actions list --operator=lister");
    let parked = parked["actions"].as_array().unwrap();
    assert_eq!(parked.len(), 2);
    for (action, review_ids) in parked.iter().zip([later_call_ids, &[]]) {
        execute_payout(&directory, action, review_ids);
    }
    let ledger = std::fs::read_to_string(
        directory
            .0
            .path()
            .join(".kiln/data/claims-server-z0m0-0/ledger.jsonl"),
    )
    .unwrap();
    let entries = ledger
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    let payments = entries.filter(|entry| {
        entry["request"]["operation"] == "pay_offer" && entry["event"]["applied"]["status"] == 200
    });
    assert_eq!(payments.count(), 3);
    assert_downgrade_is_refused(&directory);
    directory
}

/// The execution must need a review of exactly `review_ids`.
fn execute_payout(directory: &ClusterDirectory, action: &Value, review_ids: &[&str]) {
    let mut command = format!(
        "actions resolve {} --execute --note=confirmed --operator=test --verified-unapplied --reviewed-audio",
        action["id"].as_str().unwrap()
    );
    if !review_ids.is_empty() {
        let output = read_incomplete_output(directory, &command);
        assert!(
            output.contains(&format!("later calls {};", review_ids.join(", "))),
            "{output}"
        );
        command += &format!(" --reviewed-call={}", review_ids.join(","));
    }
    assert_eq!(
        directory.read_json(&command)["audit"][0]["operator"],
        "test (command)"
    );
    let accesses = directory.read_output(&format!(
        "operators audit --call={}",
        action["call_id"].as_str().unwrap()
    ));
    for name in ["lister (command)", "test (command)"] {
        assert!(accesses.contains(name), "{accesses}");
    }
}

/// Every release refuses a journal that has a batch of a format version above 3.
fn assert_downgrade_is_refused(directory: &ClusterDirectory) {
    directory.read_output("cluster down");
    for zone in 0..3 {
        let journal = directory
            .0
            .path()
            .join(format!(".kiln/data/log-z{zone}m0-0"));
        let has_newer_batch = (std::fs::read_dir(journal).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_some_and(|name| name == "segment"))
            .any(|path| {
                let is_newer = |block: &[u8]| block[4..8] == *b"KILN" && block[8] > 3;
                std::fs::read(path)
                    .unwrap()
                    .chunks_exact(4096)
                    .any(is_newer)
            });
        assert!(
            has_newer_batch,
            "a released replica would open journal {zone}"
        );
    }
}
