//! Administrative operations on a directory archive. `tests/console` covers a running cluster.

mod calls;
mod consent_call;
mod damage;
mod erasure;
mod evidence;
mod executor;
mod http;
mod later_calls;
mod masking;
mod operators;
mod resolution;
mod restore;
mod sample_call;
mod tool_routing;
mod unreadable_calls;
mod webhook;

use std::fs;
use std::path::{Path, PathBuf};

use kiln_admin::{Admin, CallQuery, Settings};
use kiln_archive::{Archive, Manifest};
use kiln_log::LogReader;
use kiln_net::ClusterAccess;
use kiln_protocol::CallId;
use kiln_protocol::dialogue::ActionStatus;
use sample_call::SampleCall;
use tempfile::TempDir;

struct Fixture {
    root: TempDir,
    archive: Archive,
}

impl Fixture {
    fn new() -> Self {
        let root = TempDir::new().unwrap();
        let settings = kiln_archive::Settings {
            directory: root.path().join("archive"),
            ..Default::default()
        };
        Self {
            archive: Archive::create(&settings).unwrap(),
            root,
        }
    }

    /// Each `index_name` is a separate search index, as on another machine.
    fn open_admin(&self, index_name: &str, settings: Settings) -> Admin {
        let reader = LogReader::new(&ClusterAccess::default(), self.archive.clone());
        Admin::open(settings, reader, &self.root.path().join(index_name)).unwrap()
    }

    /// Archives `calls` with their audio in one pack.
    fn archive_calls(&self, calls: &[SampleCall]) {
        let parts = self
            .archive
            .put_pack(calls.iter().map(SampleCall::build_audio).collect())
            .unwrap();
        for (call, part) in calls.iter().zip(parts) {
            self.archive
                .put_manifest(&Manifest {
                    parts: vec![part],
                    ..call.build_manifest()
                })
                .unwrap();
        }
    }
}

fn create_admin(calls: &[SampleCall]) -> (Fixture, Admin) {
    let fixture = Fixture::new();
    fixture.archive_calls(calls);
    let admin = fixture.open_admin("index", Settings::default());
    (fixture, admin)
}

fn make_call(index: u64, age_hours: u64, payout_status: ActionStatus) -> SampleCall {
    SampleCall::new(
        index,
        jiff::Timestamp::now().as_millisecond() as u64 - age_hours * 3_600_000,
        payout_status,
    )
}

fn search_ids(admin: &Admin, query: CallQuery) -> Vec<CallId> {
    admin
        .search_calls(&query)
        .unwrap()
        .calls
        .iter()
        .map(|call| call.id)
        .collect()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.into()];
    }
    fs::read_dir(path)
        .unwrap()
        .flat_map(|entry| list_files(&entry.unwrap().path()))
        .collect()
}
