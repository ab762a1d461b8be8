//! Fills a directory archive with synthetic calls, to test and time the commands and the console.

#[path = "../tests/admin/sample_call.rs"]
mod sample_call;

use std::path::PathBuf;
use std::thread;

use clap::Parser;
use kiln_archive::{Archive, ArchiveWorker, Request, Settings};
use kiln_protocol::dialogue::ActionStatus;
use sample_call::SampleCall;

const MAX_OUTSTANDING_REQUESTS: u64 = 1000;
const CALL_INTERVAL_MS: u64 = 500;

#[derive(Parser)]
struct Arguments {
    directory: PathBuf,
    /// Only the newest has audio.
    #[arg(long)]
    calls: u64,
    /// One in this many calls has a parked payout.
    #[arg(long, default_value_t = 1000)]
    parked_interval: u64,
}

fn main() -> anyhow::Result<()> {
    let Arguments {
        directory,
        calls: call_count,
        parked_interval,
    } = Arguments::parse();
    let settings = Settings {
        directory,
        ..Default::default()
    };
    let thread = thread::current();
    let archive = Archive::create(&settings)?;
    let worker = ArchiveWorker::spawn(archive.clone(), "generated".to_owned(), move || {
        thread.unpark()
    })?;
    let first_unix_ms =
        jiff::Timestamp::now().as_millisecond() as u64 - call_count * CALL_INTERVAL_MS;
    let (mut index, mut stored_count) = (0, 0);
    while stored_count < call_count {
        if let Some((_, result)) = worker.poll_response() {
            result?;
            stored_count += 1;
        } else if index < call_count.min(stored_count + MAX_OUTSTANDING_REQUESTS) {
            index += 1;
            let status = if index.is_multiple_of(parked_interval) {
                ActionStatus::Parked
            } else {
                ActionStatus::Succeeded
            };
            let call = SampleCall::new(index, first_unix_ms + index * CALL_INTERVAL_MS, status);
            let mut manifest = call.build_manifest();
            if index == call_count {
                manifest.parts = archive.put_pack(vec![call.build_audio()])?;
            }
            worker.submit_request(index, Request::PutManifest(manifest));
        } else {
            thread::park();
        }
    }
    Ok(())
}
