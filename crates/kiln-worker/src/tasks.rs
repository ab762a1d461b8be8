//! Jobs that run as Tokio tasks on a side thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use kiln_protocol::Timestamp;
use kiln_protocol::worker::response;
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::{JobEvent, JobId};

/// The running jobs of a [`Model`](crate::Model) that mostly waits for a server.
pub struct JobTasks {
    runtime: Runtime,
    tasks: FxHashMap<JobId, JoinHandle<()>>,
    queue: Arc<EventQueue>,
    receiver: Receiver<(JobId, Option<response::Kind>)>,
}

/// Carries each job's responses, and then `None`.
struct EventQueue {
    sender: Sender<(JobId, Option<response::Kind>)>,
    wake_worker: Box<dyn Fn() + Send + Sync>,
}

/// Takes the responses of one job.
#[derive(Clone)]
pub struct JobOutput(Arc<EventQueue>, JobId);

impl JobOutput {
    /// Sends `response` to the job's controller, unless the job is aborted.
    pub fn send_response(&self, response: response::Kind) {
        self.push_event(Some(response));
    }

    fn push_event(&self, response: Option<response::Kind>) {
        if self.0.sender.send((self.1, response)).is_ok() {
            (self.0.wake_worker)();
        }
    }
}

/// Frees the job's slot when its task ends or is aborted.
struct SlotGuard(JobOutput);

impl Drop for SlotGuard {
    fn drop(&mut self) {
        self.0.push_event(None);
    }
}

impl JobTasks {
    /// Starts the thread. Each event calls `wake_worker`.
    pub fn new(
        thread_name: &str,
        wake_worker: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let wake_worker = Box::new(wake_worker);
        Ok(Self {
            runtime: crate::tool::build_runtime(thread_name)?,
            tasks: FxHashMap::default(),
            queue: Arc::new(EventQueue {
                sender,
                wake_worker,
            }),
            receiver,
        })
    }

    /// Runs `task`, which holds no slot.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Runs the future that `start_job` returns. The job has its slot until that ends.
    pub fn spawn_job<F>(&mut self, job_id: JobId, start_job: impl FnOnce(JobOutput) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let guard = SlotGuard(JobOutput(self.queue.clone(), job_id));
        let job = start_job(guard.0.clone());
        let task = self.runtime.spawn(async move {
            let _guard = guard;
            job.await;
        });
        self.tasks.insert(job_id, task);
    }

    /// Drops the job's future at its next suspension.
    pub fn abort_job(&self, job_id: JobId) {
        if let Some(task) = self.tasks.get(&job_id) {
            task.abort();
        }
    }

    /// See [`Model::poll_event`](crate::Model::poll_event).
    pub fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        Some(match self.receiver.try_recv().ok()? {
            (job_id, Some(response)) => JobEvent::Output(job_id, response),
            (job_id, None) => {
                self.tasks.remove(&job_id);
                JobEvent::Finished(job_id, now)
            }
        })
    }
}
