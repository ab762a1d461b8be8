//! The worker's side of a pool of speech servers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kiln_endpoint::{BoxError, Capacity, Endpoint, Endpoints, Failure, NoCapacity};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    AudioChunk, FailureReason, Request, SpeechOptions, StreamAudio, request, response,
};
use kiln_protocol::{DEFAULT_LANGUAGE, Timestamp};
use kiln_worker::{JobEvent, JobId, JobTasks, Model, build_failure};
use tokio::sync::Mutex;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::PoolSettings;
use crate::recognition::Utterance;
use crate::server::Server;
use crate::synthesis::Clause;

/// A speech server and its fallbacks.
pub struct ServerPool {
    stage: Stage,
    endpoints: Endpoints<Server>,
    max_compute_time: Option<Duration>,
    /// The first server's requests use a WebSocket.
    is_streaming: bool,
}

impl ServerPool {
    /// Validates `settings` and reads their keys. It opens no connection.
    pub fn new(stage: Stage, settings: &PoolSettings) -> Result<Self> {
        let servers = Server::build_all(settings, stage)?;
        let socket_pools = Vec::from_iter(servers.iter().map(|server| server.sockets.clone()));
        let endpoints = servers.into_iter().map(|server| Endpoint {
            name: server.base_url.to_string(),
            max_concurrency: server.settings.max_concurrency,
            client: server,
        });
        let endpoints = Endpoints::new(endpoints.collect());
        for (index, sockets) in socket_pools.iter().enumerate() {
            _ = sockets.capacity.set((endpoints.get_capacity(), index));
        }
        let compute_ms =
            (settings.max_compute_ms).unwrap_or(settings.protocol.get_default_compute_ms(stage));
        Ok(Self {
            stage,
            endpoints,
            max_compute_time: (compute_ms > 0).then(|| Duration::from_millis(compute_ms.into())),
            is_streaming: settings.protocol.is_streaming(),
        })
    }

    /// Returns the worker's slots.
    pub fn get_capacity(&self) -> Capacity {
        self.endpoints.get_capacity()
    }

    /// Passes the audio of `text` to `send_chunk`. A fallback takes over only before the first audio.
    pub async fn synthesize_text(
        &self,
        text: &str,
        options: Option<&SpeechOptions>,
        mut send_chunk: impl FnMut(AudioChunk),
    ) -> Result<(), BoxError> {
        if !text.contains(char::is_alphanumeric) {
            // Servers reject a text that has nothing to pronounce.
            send_chunk(AudioChunk {
                is_last: true,
                ..Default::default()
            });
            return Ok(());
        }
        let clause = &Clause::new(text, options);
        let opening = self.endpoints.open_request(|server| async move {
            let mut synthesis = server.start_synthesis(clause).await?;
            Ok((synthesis.read_chunk().await?, synthesis))
        });
        let ((mut chunk, mut synthesis), slot) = opening.await?;
        while !chunk.is_last {
            send_chunk(chunk);
            chunk = match synthesis.read_chunk().await {
                Ok(chunk) => chunk,
                Err(Failure::RateLimited { .. }) => {
                    return Err("the server limited the rate inside a clause".into());
                }
                Err(Failure::Unavailable(error) | Failure::Rejected(error)) => {
                    slot.record_failure(&error);
                    return Err(error);
                }
            };
        }
        slot.record_success();
        send_chunk(chunk);
        Ok(())
    }

    /// A later transcript replaces the earlier ones, so a fallback can take over until the final.
    async fn recognize_utterance(
        &self,
        mut utterance: Utterance,
        send_response: impl Fn(response::Kind) + Sync,
    ) -> Result<(), BoxError> {
        // A controller may open the stream long before its first audio.
        utterance.receive_audio().await;
        let utterance = &Mutex::new(utterance);
        let send_transcript = &|transcript| send_response(response::Kind::Transcript(transcript));
        let opening = self.endpoints.open_request(|server| async move {
            match &mut *utterance.lock().await {
                utterance if utterance.is_aborted => Ok(None),
                utterance => {
                    (server.recognize_utterance(utterance, send_transcript).await).map(Some)
                }
            }
        });
        if let (Some(transcript), slot) = opening.await? {
            slot.record_success();
            send_transcript(transcript);
        }
        Ok(())
    }
}

/// The [`Model`] that sends its requests to a [`ServerPool`].
pub struct ServerModel {
    tasks: JobTasks,
    pool: Arc<ServerPool>,
    capacity: Capacity,
    /// The audio of each `asr` stream. An utterance's length is bounded.
    inputs: HashMap<JobId, UnboundedSender<StreamAudio>>,
}

impl ServerModel {
    /// Starts the thread that serves `pool`. Each event, and each change of the slots, calls `wake_worker`.
    pub fn new(
        pool: ServerPool,
        wake_worker: impl Fn() + Clone + Send + Sync + 'static,
    ) -> Result<Self> {
        let capacity = pool.get_capacity();
        capacity.set_listener(wake_worker.clone());
        Ok(Self {
            tasks: JobTasks::new("speech-server", wake_worker)?,
            pool: Arc::new(pool),
            capacity,
            inputs: HashMap::new(),
        })
    }
}

impl Model for ServerModel {
    /// A server's word times may be late or absent.
    fn get_min_protocol_version(&self) -> u32 {
        kiln_protocol::SPEECH_OPTIONS_VERSION
    }

    fn stage(&self) -> Stage {
        self.pool.stage
    }

    fn slot_count(&self) -> u32 {
        self.capacity.count_slots()
    }

    fn max_compute_time(&self) -> Option<Duration> {
        self.pool.max_compute_time
    }

    fn start_job(&mut self, _now: Timestamp, job_id: JobId, request: Request) {
        let (pool, (sender, input)) = (self.pool.clone(), unbounded_channel());
        self.inputs.insert(job_id, sender);
        self.tasks.spawn_job(job_id, |output| async move {
            let options = request.speech.as_deref();
            let result = if let Some(request::Kind::Tts(tts)) = &request.kind {
                let send_chunk = |chunk| output.send_response(response::Kind::Chunk(chunk));
                pool.synthesize_text(&tts.text, options, send_chunk).await
            } else {
                let language = options.and_then(|options| options.language.as_deref());
                let utterance = Utterance::new(input, language.unwrap_or(DEFAULT_LANGUAGE));
                (pool.recognize_utterance(utterance, |response| output.send_response(response))).await
            };
            match result {
                Ok(()) => {}
                Err(error) if error.is::<NoCapacity>() => output.send_response(build_failure(FailureReason::QueueFull)),
                Err(error) => {
                    tracing::warn!(call_id = %request.call_id, stage = pool.stage.name(), pool = options.and_then(|options| options.pool.as_deref()), %error, "speech server failed");
                    output.send_response(build_failure(FailureReason::Error));
                }
            }
        });
    }

    fn push_audio(&mut self, _now: Timestamp, job_id: JobId, audio: StreamAudio) {
        if let Some(input) = self.inputs.get(&job_id) {
            _ = input.send(audio);
        }
    }

    /// Closing an HTTP request stops it. No WebSocket protocol stops a request that has started, so that
    /// runs to its end: it counts against the server's limit meanwhile, and its connection stays usable.
    fn abort_job(&mut self, _now: Timestamp, job_id: JobId) {
        if !self.pool.is_streaming {
            self.tasks.abort_job(job_id);
        }
        self.inputs.remove(&job_id);
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        let event = self.tasks.poll_event(now)?;
        if let JobEvent::Finished(job_id, _) = &event {
            self.inputs.remove(job_id);
        }
        Some(event)
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}
