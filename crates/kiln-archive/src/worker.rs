//! Background threads that run archive requests for an event loop.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};
use kiln_protocol::CallId;

use crate::uploader::Uploader;
use crate::{Archive, Error, Request, Response};

// Each kind of request has its own threads, so a lookup never queues behind writes.
const PACK_THREAD_COUNT: usize = 4;
/// Packs yield the CPU to appends, but still get a third as much on a busy machine.
const PACK_NICENESS: i32 = 5;
const S3_MANIFEST_THREAD_COUNT: usize = 32;
/// More threads would only spin on the directory's lock.
const DIRECTORY_MANIFEST_THREAD_COUNT: usize = 2;
const S3_READ_THREAD_COUNT: usize = 32;
const DIRECTORY_READ_THREAD_COUNT: usize = 8;

/// Manifests share a change list, which is written at this interval or at the batch size.
const CHANGE_LIST_INTERVAL: Duration = Duration::from_millis(500);
const CHANGE_LIST_BATCH_SIZE: usize = 32;

/// Runs requests concurrently, in no particular order. Each gets exactly one response. The caller
/// bounds the number of outstanding requests.
pub struct ArchiveWorker {
    packs: Sender<(u64, Request)>,
    manifests: Sender<(u64, Request)>,
    reads: Sender<(u64, Request)>,
    responses: Receiver<(u64, Result<Response, Error>)>,
    uploader: Arc<Uploader>,
}

impl ArchiveWorker {
    /// Starts the threads, which call `wake` after each response. New manifests are announced in
    /// the change stream `stream`.
    pub fn spawn(
        archive: Archive,
        stream: String,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let ((response_sender, responses), (announcement_sender, announcements)) =
            (unbounded(), unbounded());
        let responder = Responder {
            responses: response_sender,
            wake: Arc::new(wake),
        };
        let (manifest_thread_count, read_thread_count) = match archive.is_s3() {
            true => (S3_MANIFEST_THREAD_COUNT, S3_READ_THREAD_COUNT),
            false => (DIRECTORY_MANIFEST_THREAD_COUNT, DIRECTORY_READ_THREAD_COUNT),
        };
        let executor = Arc::new(Executor {
            archive: archive.clone(),
            uploader: Arc::default(),
            announcements: announcement_sender,
            responder: responder.clone(),
        });
        thread::Builder::new()
            .name("archive-changes".to_owned())
            .spawn(move || announce_manifests(&archive, &stream, &announcements, &responder))?;
        Ok(Self {
            packs: executor.spawn_pool("archive-pack", PACK_THREAD_COUNT, PACK_NICENESS)?,
            manifests: executor.spawn_pool("archive-call", manifest_thread_count, 0)?,
            reads: executor.spawn_pool("archive-read", read_thread_count, 0)?,
            responses,
            uploader: executor.uploader.clone(),
        })
    }

    /// Queues `request`. Its response carries `id`.
    pub fn submit_request(&self, id: u64, request: Request) {
        let pool = match request {
            Request::PutManifest(_) => &self.manifests,
            Request::PutPack { .. } => &self.packs,
            _ => &self.reads,
        };
        let is_queued = pool.send((id, request)).is_ok();
        assert!(is_queued, "archive threads run until the worker is dropped");
    }

    /// Returns whether an upload has found a new erasure since the last call.
    pub fn poll_erasure(&self) -> bool {
        self.uploader.poll_erasure()
    }

    /// Returns the next response and its request's id, without blocking.
    pub fn poll_response(&self) -> Option<(u64, Result<Response, Error>)> {
        self.responses.try_recv().ok()
    }
}

#[derive(Clone)]
struct Responder {
    responses: Sender<(u64, Result<Response, Error>)>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Responder {
    fn send_response(&self, id: u64, result: Result<Response, Error>) {
        if self.responses.send((id, result)).is_ok() {
            (self.wake)();
        }
    }
}

/// A response that lets the replicas drop a call, and so waits until a change list names it.
struct Announcement {
    request_id: u64,
    call_id: CallId,
    response: Response,
}

struct Executor {
    archive: Archive,
    uploader: Arc<Uploader>,
    announcements: Sender<Announcement>,
    responder: Responder,
}

impl Executor {
    fn spawn_pool(
        self: &Arc<Self>,
        name: &str,
        thread_count: usize,
        niceness: i32,
    ) -> io::Result<Sender<(u64, Request)>> {
        let (sender, receiver) = unbounded();
        for _ in 0..thread_count {
            let (executor, receiver) = (self.clone(), receiver.clone());
            thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || {
                    // On Linux this affects one thread. A refusal only costs latency.
                    let _ = rustix::process::nice(niceness);
                    for (id, request) in receiver {
                        if let Some(result) = executor.execute(id, request).transpose() {
                            executor.responder.send_response(id, result);
                        }
                    }
                })?;
        }
        Ok(sender)
    }

    /// Returns `None` if the response follows an announcement.
    fn execute(&self, request_id: u64, request: Request) -> Result<Option<Response>, Error> {
        let archive = &self.archive;
        let (call_id, response) = match request {
            Request::PutPack { parts } => {
                return Ok(Some(Response::PackStored(
                    self.uploader.upload_pack(archive, parts)?,
                )));
            }
            Request::PutManifest(manifest) => {
                archive.put_unannounced_manifest(&manifest)?;
                (manifest.call_id, Response::ManifestStored)
            }
            Request::HasManifest(call_id) if archive.has_manifest(call_id)? => {
                (call_id, Response::ManifestExists(true))
            }
            Request::HasManifest(_) => return Ok(Some(Response::ManifestExists(false))),
            // A thread retains allocator pages for every buffer size that it has used, until it ends.
            request @ Request::ReadFrames { .. } => {
                let result = thread::scope(|scope| scope.spawn(|| archive.execute(request)).join());
                return result.expect("a read does not panic").map(Some);
            }
            request => return archive.execute(request).map(Some),
        };
        let _ = self.announcements.send(Announcement {
            request_id,
            call_id,
            response,
        });
        self.uploader.cancel_failed_uploads(archive);
        Ok(None)
    }
}

/// Appends a change list for each batch of `announcements`, then sends their responses.
fn announce_manifests(
    archive: &Archive,
    stream: &str,
    announcements: &Receiver<Announcement>,
    responder: &Responder,
) {
    let mut deadline = Instant::now();
    let mut length = None;
    for first in announcements {
        let later = iter::from_fn(|| announcements.recv_deadline(deadline).ok());
        let batch: Vec<_> = iter::once(first)
            .chain(later)
            .take(CHANGE_LIST_BATCH_SIZE)
            .chain(announcements.try_iter())
            .collect();
        let call_ids = batch.iter().map(|item| item.call_id).collect();
        let result = archive.append_change_list(stream, length, call_ids);
        length = result.clone().ok();
        for item in batch {
            responder.send_response(item.request_id, result.clone().map(|_| item.response));
        }
        deadline = Instant::now() + CHANGE_LIST_INTERVAL;
    }
}
