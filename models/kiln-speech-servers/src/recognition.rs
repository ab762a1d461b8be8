//! Recognizes one utterance.

use kiln_audio::g711::ULAW_SILENCE;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use kiln_endpoint::Failure;
use kiln_protocol::worker::{StreamAudio, Transcript, Word};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::Instant;

use crate::error::build_failure;
use crate::protocols::{Protocol, deepgram, openai};
use crate::server::Server;
use crate::socket::{Message, Target};

/// Twice a controller's longest utterance.
const MAX_UTTERANCE_BYTES: usize = 180 * SAMPLE_RATE_HZ as usize;
/// The most audio in one message: 1 s.
const MAX_MESSAGE_AUDIO_BYTES: usize = SAMPLE_RATE_HZ as usize;
/// The silence that ends an aborted utterance, as a controller's would.
const TRAILING_SILENCE_BYTES: usize = 10 * FRAME_BYTES;

/// The audio of one stream. It is kept, so that a fallback can get all of it.
pub(crate) struct Utterance {
    pub language: String,
    pub audio: Vec<u8>,
    first_frame: u32,
    /// `None` once the audio is complete.
    input: Option<UnboundedReceiver<StreamAudio>>,
    pub is_aborted: bool,
}

impl Utterance {
    /// Closing `input` aborts the utterance.
    pub fn new(input: UnboundedReceiver<StreamAudio>, language: &str) -> Self {
        Self {
            language: language.into(),
            audio: Vec::new(),
            first_frame: 0,
            input: Some(input),
            is_aborted: false,
        }
    }

    pub fn from_audio(audio: &[u8], language: &str) -> Self {
        let mut utterance = Self::new(unbounded_channel().1, language);
        utterance.audio = audio.into();
        utterance.end_audio();
        utterance
    }

    pub fn is_complete(&self) -> bool {
        self.input.is_none()
    }

    fn end_audio(&mut self) {
        let length = self.audio.len().next_multiple_of(FRAME_BYTES) + TRAILING_SILENCE_BYTES;
        self.audio.resize(length, ULAW_SILENCE);
        self.input = None;
    }

    /// Waits for more audio, or for its end. It is safe to cancel.
    pub async fn receive_audio(&mut self) {
        let Some(input) = &mut self.input else {
            return std::future::pending().await;
        };
        let Some(message) = input.recv().await else {
            self.is_aborted = true;
            return self.end_audio();
        };
        if self.audio.is_empty() {
            self.first_frame = message.first_frame;
        }
        let offset = message.first_frame.saturating_sub(self.first_frame) as usize * FRAME_BYTES;
        let offset = offset.max(self.audio.len());
        if offset + message.audio.len() > MAX_UTTERANCE_BYTES {
            return self.end_audio();
        }
        self.audio.resize(offset, ULAW_SILENCE);
        self.audio.extend_from_slice(&message.audio);
        self.input.take_if(|_| message.finalize);
    }

    pub fn get_duration_s(&self) -> f64 {
        convert_to_seconds(self.audio.len())
    }

    /// Builds the transcript of the first `end_s`. It has no `has_speech`: a server that returns no
    /// words may have missed an objection.
    pub fn build_transcript<'a>(
        &self,
        words: impl Iterator<Item = &'a TimedWord>,
        end_s: f64,
    ) -> Transcript {
        let to_frame = |time_s: f64| {
            let byte_count = time_s.clamp(0.0, self.get_duration_s()) * f64::from(SAMPLE_RATE_HZ);
            self.first_frame + (byte_count / FRAME_BYTES as f64).round() as u32
        };
        // The controller spreads words whose frames are empty.
        let build_word = |word: &TimedWord| Word {
            text: word.text.clone(),
            first_frame: word.times_s.map_or(0, |(start, _)| to_frame(start)),
            end_frame: word.times_s.map_or(0, |(_, end)| to_frame(end)),
        };
        Transcript {
            first_frame: self.first_frame,
            end_frame: to_frame(end_s),
            words: words.map(build_word).collect(),
            ..Default::default()
        }
    }
}

fn convert_to_seconds(byte_count: usize) -> f64 {
    byte_count as f64 / f64::from(SAMPLE_RATE_HZ)
}

pub(crate) struct TimedWord {
    pub text: String,
    /// Its start and end.
    pub times_s: Option<(f64, f64)>,
}

/// What a streaming server has recognized so far. Times count from the start of the utterance.
#[derive(Default)]
pub(crate) struct Progress {
    /// The connection's earlier audio, from which the server counts.
    pub offset_s: f64,
    /// The length of the audio, once all of it is sent.
    pub duration_s: Option<f64>,
    /// The words that the server will not revise, and the audio that they cover.
    pub settled_words: Vec<TimedWord>,
    pub settled_end_s: f64,
    /// The words after those, and the end of their audio.
    pub partial_words: Vec<TimedWord>,
    pub end_s: f64,
    pub end_of_turn_score: Option<f32>,
}

/// What follows a message of a streaming server.
pub(crate) enum Step {
    Continue,
    Send(Message),
    /// The transcript is final. The connection is reusable if none of the utterance's words can follow.
    Finish {
        is_reusable: bool,
    },
}

/// One utterance in a streaming protocol.
pub(crate) trait RecognitionCodec: Send {
    fn build_target(&self, server: &Server, language: &str) -> Target;

    /// Returns what follows the utterance's audio.
    fn build_ending(&self) -> Message;

    fn handle_message(&mut self, text: &str, progress: &mut Progress) -> Result<Step, Failure>;
}

impl Server {
    /// Returns the final transcript of `utterance`, and passes the partial ones to `send_partial`.
    pub async fn recognize_utterance(
        &self,
        utterance: &mut Utterance,
        send_partial: &(impl Fn(Transcript) + Sync),
    ) -> Result<Transcript, Failure> {
        let transcript = if self.settings.protocol == Protocol::Deepgram {
            let codec = deepgram::build_codec(&self.settings.model);
            self.stream_utterance(codec, utterance, send_partial)
                .await?
        } else {
            while !utterance.is_complete() {
                utterance.receive_audio().await;
            }
            let text = self
                .apply_timeout(openai::transcribe_audio(self, utterance))
                .await?;
            let words = Vec::from_iter(text.split_whitespace().map(|word| TimedWord {
                text: word.into(),
                times_s: None,
            }));
            utterance.build_transcript(words.iter(), f64::INFINITY)
        };
        Ok(Transcript {
            is_final: true,
            ..transcript
        })
    }

    async fn stream_utterance(
        &self,
        mut codec: Box<dyn RecognitionCodec>,
        utterance: &mut Utterance,
        send_partial: &(impl Fn(Transcript) + Sync),
    ) -> Result<Transcript, Failure> {
        let mut socket = self
            .acquire_socket(codec.build_target(self, &utterance.language))
            .await?;
        let mut progress = Progress {
            offset_s: convert_to_seconds(socket.sent_byte_count),
            ..Default::default()
        };
        let (mut sent_count, mut deadline) = (0, Instant::now());
        loop {
            let is_ending = utterance.is_complete() && progress.duration_s.is_none();
            if sent_count < utterance.audio.len() || is_ending {
                let chunks = utterance.audio[sent_count..].chunks(MAX_MESSAGE_AUDIO_BYTES);
                let mut messages =
                    Vec::from_iter(chunks.map(|audio| Message::binary(audio.to_vec())));
                if is_ending {
                    messages.push(codec.build_ending());
                    progress.duration_s = Some(utterance.get_duration_s());
                }
                let audio_messages = messages.iter().filter(|message| message.is_binary());
                socket.sent_byte_count += audio_messages.map(Message::len).sum::<usize>();
                self.apply_timeout(socket.send_messages(messages)).await?;
                (sent_count, deadline) = (utterance.audio.len(), Instant::now() + self.timeout);
            }
            let text = tokio::select! {
                text = socket.read_text() => text?,
                () = utterance.receive_audio() => continue,
                () = tokio::time::sleep_until(deadline), if progress.duration_s.is_some() => {
                    return Err(self.handle_timeout());
                }
            };
            let previous_end_s = progress.end_s;
            let step = codec.handle_message(&text, &mut progress)?;
            if progress.offset_s + progress.end_s > convert_to_seconds(socket.sent_byte_count) + 1.0
            {
                return Err(build_failure(
                    "the server transcribed more audio than it received",
                ));
            }
            let build_transcript = || {
                let words = progress.settled_words.iter().chain(&progress.partial_words);
                utterance.build_transcript(words, progress.end_s)
            };
            match step {
                Step::Continue => {}
                Step::Send(message) => self.apply_timeout(socket.send_messages([message])).await?,
                Step::Finish { is_reusable } => {
                    if is_reusable {
                        self.sockets.release_socket(socket);
                    }
                    return Ok(Transcript {
                        end_of_turn_score: progress.end_of_turn_score,
                        ..build_transcript()
                    });
                }
            }
            if progress.end_s > previous_end_s {
                deadline = Instant::now() + self.timeout;
                send_partial(build_transcript());
            }
        }
    }
}
