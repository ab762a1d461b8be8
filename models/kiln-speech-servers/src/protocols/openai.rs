//! The OpenAI-style endpoints `/audio/transcriptions` and `/audio/speech`.

use kiln_endpoint::Failure;
use reqwest::multipart::{Form, Part};
use reqwest::{Response, Url};
use serde::Deserialize;
use serde_json::json;

use super::get_language_code;
use crate::error::{convert_transport_error, parse_json};
use crate::recognition::Utterance;
use crate::server::{Server, read_body};
use crate::synthesis::Clause;

#[derive(Deserialize)]
struct Transcription {
    text: String,
}

/// A base URL without a path gets the usual `/v1`.
fn build_url(server: &Server, operation: &str) -> Url {
    server.build_url(&["v1", "audio", operation][usize::from(server.base_url.path() != "/")..])
}

pub(crate) async fn transcribe_audio(
    server: &Server,
    utterance: &Utterance,
) -> Result<String, Failure> {
    let file = kiln_audio::wav::encode_wav(&[&utterance.audio]).map_err(convert_transport_error)?;
    let file = Part::bytes(file)
        .file_name("utterance.wav")
        .mime_str("audio/wav");
    let mut form = Form::new().part("file", file.map_err(convert_transport_error)?);
    for (name, value) in server.list_parameters(&[
        ("model", &server.settings.model),
        ("language", get_language_code(&utterance.language)),
        ("response_format", "json"),
    ]) {
        form = form.text(name, value);
    }
    let request = server
        .http
        .post(build_url(server, "transcriptions"))
        .multipart(form);
    let body = read_body(server.send_request(request).await?).await?;
    Ok(parse_json::<Transcription>(&body)?.text)
}

/// Asks for WAV, because raw PCM would not say at which rate a self-hosted model speaks.
pub(crate) async fn request_speech(
    server: &Server,
    clause: &Clause<'_>,
) -> Result<Response, Failure> {
    let body = server.add_options(json!({
        "model": server.settings.model,
        "input": clause.text,
        "voice": server.get_voice(clause),
        "response_format": "wav",
    }));
    server
        .send_request(server.http.post(build_url(server, "speech")).json(&body))
        .await
}
