//! Archive behaviour. The `conformance` tests run on a directory, or on S3 if
//! `KILN_TEST_S3_ENDPOINT` is set, as it is by `.ci/steps/s3.sh`.

mod conformance;
mod failures;
mod transit;

use std::ops::Range;
use std::time::SystemTime;

use bytes::Bytes;
use kiln_archive::{LoggedRecord, Manifest, PackPart, S3Settings, Secret, Settings};
use kiln_protocol::CallId;
use kiln_protocol::frame::{CallerFrame, parse_packed};
use tempfile::TempDir;

fn create_directory_settings() -> (TempDir, Settings) {
    let root = TempDir::new().unwrap();
    let settings = Settings {
        directory: root.path().join("archive"),
        ..Default::default()
    };
    (root, settings)
}

fn create_s3_settings(endpoint: String) -> S3Settings {
    S3Settings {
        bucket: "kiln".to_owned(),
        prefix: format!("test-{:x}", rand::random::<u64>()),
        region: Some("us-east-1".to_owned()),
        endpoint: Some(endpoint),
        access_key_id: Some("kiln-test".to_owned()),
        secret_access_key: Some(Secret("kiln-test-secret".to_owned())),
        ..Default::default()
    }
}

fn make_call_id(random: u64) -> CallId {
    CallId::new(
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
        0,
        random,
    )
}

/// Frames whose content identifies the call and the frame index.
fn make_frames(call_id: CallId, frames: Range<u32>) -> Bytes {
    frames
        .flat_map(|index| {
            format!("audio {call_id} {index} ")
                .into_bytes()
                .into_iter()
                .cycle()
                .take(size_of::<CallerFrame>())
        })
        .collect()
}

fn make_part(call_id: CallId, frames: Range<u32>) -> PackPart {
    let packed_frames = make_frames(call_id, frames.clone());
    PackPart::from_frames(call_id, frames.start, parse_packed(&packed_frames).unwrap())
}

fn make_manifest(call_id: CallId, body: &str) -> Manifest {
    let records = vec![LoggedRecord {
        frame_count: 0,
        body: body.to_owned().into(),
    }];
    Manifest {
        call_id,
        records,
        ..Manifest::default()
    }
}
