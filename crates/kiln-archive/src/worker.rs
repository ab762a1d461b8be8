//! Background threads that run archive requests for an event loop.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};

use crate::{Archive, Error, Manifest, Request, Response, Settings};

// Each kind of request has its own threads, so a lookup never queues behind writes.
const PACK_THREAD_COUNT: usize = 4;
const S3_MANIFEST_THREAD_COUNT: usize = 32;
/// More threads would only spin on the directory's lock.
const DIRECTORY_MANIFEST_THREAD_COUNT: usize = 2;
const READ_THREAD_COUNT: usize = 8;

/// Manifests share a change list, which is written at this interval or at the batch size.
const CHANGE_LIST_INTERVAL: Duration = Duration::from_millis(500);
const CHANGE_LIST_BATCH_SIZE: usize = 32;

/// Runs requests concurrently, in no particular order. Each gets exactly one response. The caller
/// bounds the number of outstanding requests.
pub struct ArchiveWorker {
    packs: Sender<(u64, Request)>,
    manifests: Sender<(u64, Manifest)>,
    reads: Sender<(u64, Request)>,
    responses: Receiver<(u64, Result<Response, Error>)>,
}

impl ArchiveWorker {
    /// Opens the archive and starts the threads, which call `wake` after each response.
    pub fn spawn(
        settings: &Settings,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let (response_sender, responses) = unbounded();
        let context = Context {
            archive: Archive::open(settings)?,
            responses: response_sender,
            wake: Arc::new(wake),
        };
        let manifest_thread_count = match settings.s3 {
            Some(_) => S3_MANIFEST_THREAD_COUNT,
            None => DIRECTORY_MANIFEST_THREAD_COUNT,
        };
        let packs = context.spawn_pool("archive-pack", PACK_THREAD_COUNT, Archive::execute)?;
        let reads = context.spawn_pool("archive-read", READ_THREAD_COUNT, Archive::execute)?;
        let announced = context.spawn_pool(
            "archive-call",
            manifest_thread_count,
            |archive, manifest| {
                archive
                    .put_announced_manifest(&manifest)
                    .map(|()| Response::ManifestStored)
            },
        )?;
        let (manifests, unannounced) = unbounded();
        thread::Builder::new()
            .name("archive-changes".to_owned())
            .spawn(move || context.announce_manifests(&unannounced, &announced))?;
        Ok(Self {
            packs,
            manifests,
            reads,
            responses,
        })
    }

    /// Queues `request`. Its response carries `id`.
    pub fn submit_request(&self, id: u64, request: Request) {
        let is_queued = match request {
            Request::PutManifest(manifest) => self.manifests.send((id, manifest)).is_ok(),
            Request::PutPack { .. } => self.packs.send((id, request)).is_ok(),
            _ => self.reads.send((id, request)).is_ok(),
        };
        assert!(is_queued, "archive threads run until the worker is dropped");
    }

    /// Returns the next response and its request's id, without blocking.
    pub fn poll_response(&self) -> Option<(u64, Result<Response, Error>)> {
        self.responses.try_recv().ok()
    }
}

#[derive(Clone)]
struct Context {
    archive: Archive,
    responses: Sender<(u64, Result<Response, Error>)>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Context {
    fn spawn_pool<T: Send + 'static>(
        &self,
        name: &str,
        thread_count: usize,
        execute: fn(&Archive, T) -> Result<Response, Error>,
    ) -> io::Result<Sender<(u64, T)>> {
        let (sender, receiver) = unbounded();
        for _ in 0..thread_count {
            let (context, receiver) = (self.clone(), receiver.clone());
            thread::Builder::new()
                .name(name.to_owned())
                .spawn(move || {
                    for (id, request) in receiver {
                        context.send_response(id, execute(&context.archive, request));
                    }
                })?;
        }
        Ok(sender)
    }

    /// Writes a change list for each batch of manifests, then forwards them to `announced`.
    fn announce_manifests(
        &self,
        unannounced: &Receiver<(u64, Manifest)>,
        announced: &Sender<(u64, Manifest)>,
    ) {
        let mut deadline = Instant::now();
        for first in unannounced {
            let later = iter::from_fn(|| unannounced.recv_deadline(deadline).ok());
            let batch: Vec<_> = iter::once(first)
                .chain(later)
                .take(CHANGE_LIST_BATCH_SIZE)
                .chain(unannounced.try_iter())
                .collect();
            let result = self.archive.put_change_list(
                batch.iter().map(|(_, manifest)| manifest.call_id).collect(),
                false,
            );
            for (id, manifest) in batch {
                match &result {
                    Ok(()) => _ = announced.send((id, manifest)),
                    Err(error) => self.send_response(id, Err(error.clone())),
                }
            }
            deadline = Instant::now() + CHANGE_LIST_INTERVAL;
        }
    }

    fn send_response(&self, id: u64, result: Result<Response, Error>) {
        if self.responses.send((id, result)).is_ok() {
            (self.wake)();
        }
    }
}
