//! Synthesizes one clause.

use std::borrow::Cow;

use base64::Engine;
use kiln_audio::{FRAME_BYTES, SAMPLE_RATE_HZ};
use kiln_endpoint::Failure;
use kiln_protocol::DEFAULT_LANGUAGE;
use kiln_protocol::worker::{AudioChunk, SpeechOptions};

use crate::error::{build_failure, convert_transport_error};
use crate::protocols::{Protocol, cartesia::Cartesia, elevenlabs::ElevenLabs, openai};
use crate::server::Server;
use crate::socket::{Message, Socket, Target};
use crate::wav_stream::WavStream;
use crate::word_times::{TextMark, compute_word_frame_counts};

/// Controllers accept no longer clause.
const MAX_AUDIO_BYTES: usize = 60 * SAMPLE_RATE_HZ as usize;
const MAX_MARK_COUNT: usize = 1 << 16;

pub(crate) struct Clause<'a> {
    pub text: &'a str,
    pub language: &'a str,
    /// The agent's voice.
    pub voice: Option<&'a str>,
}

impl<'a> Clause<'a> {
    pub fn new(text: &'a str, options: Option<&'a SpeechOptions>) -> Self {
        Self {
            text,
            language: (options.and_then(|options| options.language.as_deref()))
                .unwrap_or(DEFAULT_LANGUAGE),
            voice: options.and_then(|options| options.voice.as_deref()),
        }
    }
}

/// One message of a streaming server.
#[derive(Default)]
pub(crate) struct SynthesisMessage<'a> {
    /// The request that it belongs to, if it names one.
    pub context_id: Option<Cow<'a, str>>,
    /// μ-law samples in Base64.
    pub audio: Option<Cow<'a, str>>,
    /// Times count from the start of the clause.
    pub marks: Vec<TextMark>,
    pub is_last: bool,
    pub failure: Option<Failure>,
}

/// A streaming protocol.
pub(crate) trait SynthesisCodec: Sync {
    fn build_target(&self, server: &Server, clause: &Clause) -> Target;

    fn build_request(&self, server: &Server, clause: &Clause, context_id: &str) -> Vec<Message>;

    /// Parses a message that follows `received_s` of the clause's audio.
    fn parse_message<'a>(
        &self,
        text: &'a str,
        received_s: f64,
    ) -> Result<SynthesisMessage<'a>, Failure>;
}

enum Source {
    Socket(Box<Socket>, &'static dyn SynthesisCodec),
    Http(Box<(reqwest::Response, WavStream)>),
    Finished,
}

pub(crate) struct Synthesis<'a> {
    server: &'a Server,
    text: &'a str,
    source: Source,
    marks: Vec<TextMark>,
    byte_count: usize,
    has_sound: bool,
}

impl Server {
    pub async fn start_synthesis<'a>(
        &'a self,
        clause: &Clause<'a>,
    ) -> Result<Synthesis<'a>, Failure> {
        let codec: Option<&'static dyn SynthesisCodec> = match self.settings.protocol {
            Protocol::Cartesia => Some(&Cartesia),
            Protocol::Elevenlabs => Some(&ElevenLabs),
            _ => None,
        };
        let source = if let Some(codec) = codec {
            let mut socket = self
                .acquire_socket(codec.build_target(self, clause))
                .await?;
            let messages = codec.build_request(self, clause, &build_context_id(&socket));
            self.apply_timeout(socket.send_messages(messages)).await?;
            Source::Socket(Box::new(socket), codec)
        } else {
            let response = self
                .apply_timeout(openai::request_speech(self, clause))
                .await?;
            Source::Http(Box::new((response, WavStream::default())))
        };
        Ok(Synthesis {
            server: self,
            text: clause.text,
            source,
            marks: Vec::new(),
            byte_count: 0,
            has_sound: false,
        })
    }
}

fn build_context_id(socket: &Socket) -> String {
    format!("kiln-{}", socket.request_count)
}

impl Synthesis<'_> {
    /// Returns the next audio. The last chunk has the word times, if the server has given them.
    pub async fn read_chunk(&mut self) -> Result<AudioChunk, Failure> {
        let server = self.server;
        let read_audio = async {
            loop {
                let audio = self.read_audio().await?;
                if !audio.is_empty() || matches!(self.source, Source::Finished) {
                    return Ok(audio);
                }
            }
        };
        let audio = server.apply_timeout(read_audio).await?;
        self.byte_count += audio.len();
        self.has_sound = self.has_sound || audio.iter().copied().any(is_loud);
        let is_last = matches!(self.source, Source::Finished);
        if self.byte_count > MAX_AUDIO_BYTES {
            return Err(build_failure(
                "the server sent over 60 s of audio for one clause",
            ));
        } else if is_last && !self.has_sound {
            return Err(build_failure("the server sent no audible audio"));
        }
        let word_frame_counts = match is_last {
            true => compute_word_frame_counts(
                self.text,
                &self.marks,
                self.byte_count.div_ceil(FRAME_BYTES),
            )?,
            false => Vec::new(),
        };
        Ok(AudioChunk {
            audio: audio.into(),
            word_frame_counts,
            is_last,
        })
    }

    async fn read_audio(&mut self) -> Result<Vec<u8>, Failure> {
        let (audio, is_last) = match &mut self.source {
            Source::Socket(socket, codec) => {
                let text = socket.read_text().await?;
                let received_s = self.byte_count as f64 / f64::from(SAMPLE_RATE_HZ);
                let message = codec.parse_message(&text, received_s)?;
                match (message.context_id, message.failure) {
                    (Some(id), _) if id != build_context_id(socket) => return Ok(Vec::new()),
                    (_, Some(failure)) => return Err(failure),
                    (None, None) if message.audio.is_some() || message.is_last => {
                        return Err(build_failure("the server sent output without a context id"));
                    }
                    _ => {}
                }
                self.marks.extend(message.marks);
                if self.marks.len() > MAX_MARK_COUNT {
                    return Err(build_failure(format!(
                        "the server sent over {MAX_MARK_COUNT} times"
                    )));
                }
                let audio =
                    base64::prelude::BASE64_STANDARD.decode(&*message.audio.unwrap_or_default());
                (
                    audio.map_err(|_| build_failure("the server's audio is not Base64"))?,
                    message.is_last,
                )
            }
            Source::Http(source) => {
                match source.0.chunk().await.map_err(convert_transport_error)? {
                    Some(bytes) => (source.1.convert_bytes(&bytes)?, false),
                    None => (source.1.finish_stream(has_delimited_body(&source.0))?, true),
                }
            }
            Source::Finished => (Vec::new(), true),
        };
        if is_last
            && let Source::Socket(socket, _) = std::mem::replace(&mut self.source, Source::Finished)
        {
            self.server.sockets.release_socket(*socket);
        }
        Ok(audio)
    }
}

/// Returns whether a μ-law sample is above about -30 dBFS.
fn is_loud(sample: u8) -> bool {
    !sample & 0x7F >= 48
}

/// Returns whether the protocol would show that the body of `response` was truncated.
fn has_delimited_body(response: &reqwest::Response) -> bool {
    use reqwest::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
    response.version() >= reqwest::Version::HTTP_2
        || [CONTENT_LENGTH, TRANSFER_ENCODING]
            .iter()
            .any(|name| response.headers().contains_key(name))
}
