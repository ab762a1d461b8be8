//! Runs the example agent on a local cluster.

use std::process::Command;

use tempfile::TempDir;

/// A cluster in a temporary directory, stopped on drop.
struct Cluster(TempDir);

impl Cluster {
    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_table-booking"));
        command
            .args(arguments)
            .current_dir(&self.0)
            .env_remove("KILN_CONFIG")
            .env_remove("KILN_HOST");
        command
    }

    fn run_command(&self, arguments: &[&str]) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        drop(self.build_command(&["cluster", "down"]).output());
    }
}

#[test]
fn redial_makes_one_booking() {
    let cluster = Cluster(TempDir::new().unwrap());
    cluster.run_command(&["cluster", "up", "--calls", "4"]);
    for expected in ["Your table is booked", "already asked"] {
        let transcript =
            cluster.run_command(&["call", concat!(env!("CARGO_MANIFEST_DIR"), "/booking.toml")]);
        assert!(transcript.contains(expected), "{transcript}");
    }
    let bookings = std::fs::read_dir(cluster.0.path().join("bookings")).unwrap();
    let names: Vec<_> = bookings.map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["saturday-15550100142"]);
}
