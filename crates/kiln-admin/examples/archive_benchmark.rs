//! Times commands on a large archive, held by an S3 stand-in that delays each request.

#[path = "../tests/admin/sample_call.rs"]
mod sample_call;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use axum::extract::Request as HttpRequest;
use axum::http::header::LAST_MODIFIED;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use clap::Parser;
use jiff::Timestamp;
use kiln_admin::{Admin, CallQuery};
use kiln_archive::{Archive, ArchiveWorker, PackPart, Request, S3Settings, Secret, Settings};
use kiln_log::LogReader;
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;
use kiln_protocol::dialogue::ActionStatus;
use sample_call::SampleCall;

const HOUR_MS: u64 = 3_600_000;
/// 40,000 calls on two log groups.
const PACKS_PER_SECOND: usize = 24;
const PARTS_PER_PACK: u64 = 833;
const PART_BYTES: usize = 16_700;

static DELAY_MS: AtomicU64 = AtomicU64::new(0);
/// If not 0, the time that the store reports, by which packs are named.
static STORE_UNIX_MS: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 15)]
    delay_ms: u64,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Searches a year of calls, of which one in a thousand is parked, each time with a new index
    Search {
        #[arg(long, default_value_t = 1_000_000)]
        calls: u64,
    },
    /// Erases one call from 20 minutes of full load. Packs without it have an index but no audio
    Erase {
        #[arg(long, default_value_t = 120)]
        call_duration_s: u64,
    },
}

async fn alter_response(request: HttpRequest, next: Next) -> Response {
    if let delay_ms @ 1.. = DELAY_MS.load(Ordering::Relaxed) {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
    let mut response = next.run(request).await;
    if let unix_ms @ 1.. = STORE_UNIX_MS.load(Ordering::Relaxed) {
        let time = Timestamp::UNIX_EPOCH + Duration::from_millis(unix_ms);
        let value = time.strftime("%a, %d %b %Y %T GMT").to_string().parse();
        response
            .headers_mut()
            .insert(LAST_MODIFIED, value.expect("a date is ASCII"));
    }
    response
}

fn main() -> Result<()> {
    let Arguments {
        delay_ms,
        benchmark,
    } = Arguments::parse();
    let runtime = tokio::runtime::Runtime::new()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let url = format!("http://{}", listener.local_addr()?);
    let router =
        kiln_memory_store::build_router(vec![url.clone()], 0).layer(from_fn(alter_response));
    runtime.spawn(kiln_memory_store::serve_objects(listener, router));
    let s3 = Some(S3Settings {
        bucket: "calls".to_owned(),
        endpoint: Some(url),
        access_key_id: Some("id".to_owned()),
        secret_access_key: Some(Secret("secret".to_owned())),
        ..Default::default()
    });
    let archive = Archive::create(&Settings {
        s3,
        ..Default::default()
    })?;
    let time_command = |name: &str, command: &dyn Fn(&Admin) -> Result<bool>| {
        DELAY_MS.store(delay_ms, Ordering::Relaxed);
        let (index_directory, start) = (tempfile::tempdir()?, Instant::now());
        let reader = LogReader::new(&Default::default(), archive.clone());
        let admin = Admin::open(Default::default(), reader, index_directory.path())?;
        ensure!(command(&admin)?, "{name}: wrong result");
        println!("{name}: {:.2?}", start.elapsed());
        Ok(())
    };
    match benchmark {
        Benchmark::Search { calls: call_count } => {
            let since = Timestamp::now() - Duration::from_millis(HOUR_MS);
            let call_ids = generate_calls(&archive, call_count)?;
            time_command("actions list", &|admin| {
                Ok(admin
                    .list_parked_actions(&kiln_admin::ActionQuery {
                        limit: 100_000,
                        ..Default::default()
                    })?
                    .actions
                    .len()
                    == call_ids.len().div_ceil(1000))
            })?;
            time_command("calls list --since 1h", &|admin| {
                let query = CallQuery {
                    since: Some(since),
                    limit: 100_000,
                    ..Default::default()
                };
                let expected = call_ids
                    .iter()
                    .filter(|id| id.unix_ms() as i64 >= since.as_millisecond());
                Ok(admin
                    .search_calls(&query)?
                    .calls
                    .iter()
                    .map(|call| &call.id)
                    .eq(expected))
            })
        }
        Benchmark::Erase { call_duration_s } => {
            let manifest = generate_packs(&archive, call_duration_s)?;
            time_command("calls erase", &|admin| {
                Ok(admin.erase_call(manifest.call_id)?.is_complete())
            })?;
            manifest.parts.iter().try_for_each(|part| {
                ensure!(archive.list_pack_parts(part.pack_id)?.len() as u64 == PARTS_PER_PACK - 1);
                Ok(())
            })
        }
    }
}

/// Returns the calls, newest first.
fn generate_calls(archive: &Archive, call_count: u64) -> Result<Vec<CallId>> {
    let (sender, wake_ups) = std::sync::mpsc::channel();
    let worker = ArchiveWorker::spawn(archive.clone(), "0-0".to_owned(), move || {
        _ = sender.send(())
    })?;
    let (now_ms, mut call_ids) = (read_unix_ms(), Vec::new());
    for indexes in Vec::from_iter(0..call_count).rchunks(20_000) {
        for &index in indexes.iter().rev() {
            let status = if index % 1000 == 0 {
                ActionStatus::Parked
            } else {
                ActionStatus::Succeeded
            };
            let call = SampleCall::new(
                index,
                now_ms - index * 365 * 24 * HOUR_MS / call_count,
                status,
            );
            worker.submit_request(index, Request::PutManifest(call.build_manifest()));
            call_ids.push(call.id);
        }
        for () in wake_ups.iter().take(indexes.len()) {
            worker
                .poll_response()
                .expect("each wake-up follows a response")
                .1?;
        }
    }
    call_ids.reverse();
    Ok(call_ids)
}

/// Returns the manifest of a call that starts after five minutes.
fn generate_packs(archive: &Archive, call_duration_s: u64) -> Result<kiln_archive::Manifest> {
    let start_ms = read_unix_ms() - HOUR_MS;
    let call_seconds = 300..300 + call_duration_s;
    let call = SampleCall::new(
        1,
        start_ms + call_seconds.start * 1000,
        ActionStatus::Succeeded,
    );
    let audio = call.build_audio().blocks[0].slice(..PART_BYTES);
    let mut manifest = call.build_manifest();
    for second in 0..1200 {
        STORE_UNIX_MS.store(start_ms + second * 1000, Ordering::Relaxed);
        archive.activate_slot(0, 0)?;
        let mut holds_call = [false; PACKS_PER_SECOND];
        holds_call[0] = call_seconds.contains(&second) && second % 2 == 0;
        let results = archive.map_concurrently(&holds_call, |&holds_call| {
            let build_part = |index| PackPart {
                call_id: if holds_call && index == 0 {
                    call.id
                } else {
                    CallId::new(start_ms, 0, index)
                },
                blocks: Vec::from_iter(holds_call.then(|| audio.clone())),
                ..Default::default()
            };
            let parts = archive.put_pack((0..PARTS_PER_PACK).map(build_part).collect());
            parts.map(|parts| holds_call.then_some(parts[0]))
        });
        for part in results {
            manifest.parts.extend(part?);
        }
    }
    manifest.frame_count = call_duration_s as u32 * 50;
    STORE_UNIX_MS.store(start_ms + call_seconds.end * 1000, Ordering::Relaxed);
    archive.put_manifest(&manifest)?;
    Ok(manifest)
}
