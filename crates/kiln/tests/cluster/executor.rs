//! A payout that is approved while the archive is down.

use std::fs;

use crate::directory::{ClusterDirectory, wait_until};

/// Places a call that approves a payout. Returns whether the caller heard it deferred.
fn approve_payout(directory: &ClusterDirectory, caller_number: &str, policy_number: u64) -> bool {
    let turns = [
        &format!("It is {policy_number}."),
        "A pipe burst and flooded my kitchen.",
        "Can I get a payout?",
        "Yes, I approve.",
    ];
    let turns = turns.map(|text| format!("[[turn]]\nsay = {text:?}\n"));
    let script = format!(
        "caller_number = {caller_number:?}\nspeech_rate_wpm = 240\n{}",
        turns.concat()
    );
    fs::write(directory.0.path().join("call.toml"), script).unwrap();
    let output = directory.run_command("call call.toml");
    String::from_utf8_lossy(&output.stdout).contains("It will be sent as soon as possible.")
}

#[test]
fn controller_sends_a_deferred_payout_once_the_archive_returns() {
    let directory = ClusterDirectory::new();
    directory.read_output("cluster up --calls=4");
    let [archive_path, moved_path] =
        [".kiln/data/archive", "moved"].map(|name| directory.0.path().join(name));
    fs::rename(&archive_path, &moved_path).unwrap();
    // A busy machine can refuse or disturb a call. The next caller shares nothing with it.
    let (mut attempt_count, mut caller_number) = (0, String::new());
    wait_until(|| {
        attempt_count += 1;
        caller_number = format!("+1555010{attempt_count:04}");
        approve_payout(&directory, &caller_number, 4_821_930_000 + attempt_count)
    });
    fs::rename(&moved_path, &archive_path).unwrap();

    let mut action = serde_json::Value::Null;
    wait_until(|| {
        let command = format!("actions list --all --search={caller_number} --json");
        let output = directory.run_command(&command).stdout;
        let list: serde_json::Value = serde_json::from_slice(&output).unwrap_or_default();
        action = list["actions"][0].clone();
        action["state"] == "succeeded"
    });
    assert_eq!(action["is_deferred"], true);
    assert_eq!(action["audit"].as_array().unwrap().len(), 2);
    assert_eq!(action["audit"][0]["operator"], "automatic executor");
}
