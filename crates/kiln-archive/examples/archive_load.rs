//! Measures the throughput and CPU of a directory archive under the log replicas' write pattern.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use kiln_archive::{ArchiveWorker, LoggedRecord, Manifest, PackPart, Request, Settings};
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use rustix::time::{ClockId, clock_gettime};

const BLOCK_BYTES: usize = 32 * size_of::<CallerFrame>();
const BLOCKS_PER_PART: usize = 16;
const PARTS_PER_PACK: usize = 300;

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary archive directory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 376.0)]
    megabytes_per_second: f64,
    #[arg(long, default_value_t = 220.0)]
    manifests_per_second: f64,
    #[arg(long, default_value_t = 6.0)]
    duration_s: f64,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let worker = ArchiveWorker::spawn(
        kiln_archive::Archive::create(&Settings {
            directory: directory.path().into(),
            ..Default::default()
        })?,
        "load".to_owned(),
        || {},
    )?;
    let block: Bytes = rand::random_iter().take(BLOCK_BYTES).collect();
    let pack_megabytes = (BLOCK_BYTES * BLOCKS_PER_PART * PARTS_PER_PACK) as f64 / 1e6;

    let (mut pack_count, mut manifest_count, mut response_count) = (0, 0, 0);
    let start = Instant::now();
    while start.elapsed().as_secs_f64() < arguments.duration_s
        || response_count < pack_count + manifest_count
    {
        let seconds = start.elapsed().as_secs_f64().min(arguments.duration_s);
        while f64::from(pack_count) * pack_megabytes < arguments.megabytes_per_second * seconds {
            let part = PackPart {
                blocks: vec![block.clone(); BLOCKS_PER_PART],
                ..PackPart::default()
            };
            worker.submit_request(
                0,
                Request::PutPack {
                    parts: vec![part; PARTS_PER_PACK],
                },
            );
            pack_count += 1;
        }
        while f64::from(manifest_count) < arguments.manifests_per_second * seconds {
            let call_id = CallId::new(0, 0, rand::random());
            let records = vec![
                LoggedRecord {
                    frame_count: 0,
                    body: block.clone()
                };
                3
            ];
            worker.submit_request(
                0,
                Request::PutManifest(Manifest {
                    call_id,
                    records,
                    ..Manifest::default()
                }),
            );
            manifest_count += 1;
        }
        while let Some((_, result)) = worker.poll_response() {
            result?;
            response_count += 1;
        }
        thread::sleep(Duration::from_millis(5));
    }
    let seconds = start.elapsed().as_secs_f64();
    println!(
        "{:.0} MB/s of packs, {:.0} manifests/s, {:.2} cores",
        f64::from(pack_count) * pack_megabytes / seconds,
        f64::from(manifest_count) / seconds,
        Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64() / seconds,
    );
    Ok(())
}
