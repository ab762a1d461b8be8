//! OpenAI's `/v1/audio/transcriptions` and `/v1/audio/speech`.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Multipart, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use kiln_audio::SAMPLE_RATE_HZ;
use kiln_audio::g711::decode_ulaw;
use serde_json::{Value, json};

use crate::speech::{Recognizer, UNKNOWN_VOICE, synthesize_words};
use crate::{FaultKind, Mock, Parameters, build_error, build_rate_limit, pause_for};

/// Builds the header of a mono 16-bit WAV file.
pub fn build_wav_header(sample_rate_hz: u32, data_length: u32) -> Vec<u8> {
    let [file_length, rate, byte_rate, data_length] = [
        data_length.saturating_add(36),
        sample_rate_hz,
        2 * sample_rate_hz,
        data_length,
    ]
    .map(u32::to_le_bytes);
    [
        &b"RIFF"[..],
        &file_length,
        b"WAVEfmt \x10\0\0\0\x01\0\x01\0",
        &rate,
        &byte_rate,
        b"\x02\0\x10\0data",
        &data_length,
    ]
    .concat()
}

/// Streams `chunks`, of which `fault` leaves only the first.
fn build_body(mock: &Mock, mut chunks: Vec<Vec<u8>>, fault: Option<FaultKind>) -> Body {
    chunks.truncate(fault.map_or(usize::MAX, |_| 1));
    let interval = mock.settings.chunk_interval;
    let chunks = stream::iter(chunks)
        .enumerate()
        .then(move |(index, chunk)| async move {
            pause_for(interval * u32::from(index > 0)).await;
            Ok(chunk)
        });
    let ending = stream::iter(fault).filter_map(async |fault| match fault {
        FaultKind::Stall => std::future::pending().await,
        FaultKind::Close => {
            tokio::task::yield_now().await;
            Some(Err(std::io::Error::other("injected fault")))
        }
        _ => None,
    });
    Body::from_stream(chunks.chain(ending))
}

async fn read_form(mut form: Multipart) -> Option<(Parameters, Vec<u8>)> {
    let (mut fields, mut audio) = (Parameters::new(), None);
    while let Some(field) = form.next_field().await.ok()? {
        match field.name()? {
            "file" => {
                audio = kiln_audio::wav::decode_wav(&field.bytes().await.ok()?)
                    .ok()?
                    .pop()
            }
            name => _ = fields.insert(name.into(), field.text().await.ok()?),
        }
    }
    fields.contains_key("model").then_some((fields, audio?))
}

pub(crate) async fn serve_transcription(
    State(mock): State<Arc<Mock>>,
    form: Multipart,
) -> Response {
    let Some((fields, audio)) = read_form(form).await else {
        return build_error(
            StatusCode::BAD_REQUEST,
            "expected `model`, and a WAV `file` at 8000 Hz",
        );
    };
    let mut recognizer = Recognizer::default();
    (audio.chunks(kiln_audio::FRAME_BYTES)).for_each(|frame| recognizer.push_audio(frame));
    let body = json!({"text": recognizer.get_text()});
    match mock
        .start_request("asr", &recognizer.get_text(), json!(fields))
        .await
    {
        None => Json(body).into_response(),
        Some(FaultKind::RateLimit) => build_rate_limit(),
        Some(FaultKind::Malformed) => Json(json!({"text": null})).into_response(),
        fault => build_body(
            &mock,
            vec![body.to_string().trim_end_matches(['"', '}']).into()],
            fault,
        )
        .into_response(),
    }
}

/// Scripted audio would not survive resampling, so it has the telephone's rate.
pub(crate) async fn serve_speech(
    State(mock): State<Arc<Mock>>,
    Json(request): Json<Value>,
) -> Response {
    let (Some(text), true) = (
        request["input"].as_str(),
        request["response_format"] == "wav",
    ) else {
        return build_error(
            StatusCode::BAD_REQUEST,
            "expected `input`, and the `response_format` wav",
        );
    };
    if request["voice"]
        .as_str()
        .is_none_or(|voice| voice == UNKNOWN_VOICE)
    {
        return build_error(StatusCode::BAD_REQUEST, "voice not found");
    }
    let fault = mock.start_request("tts", text, request.clone()).await;
    let factor = if mock.settings.repeats_samples { 3 } else { 1 };
    let mut chunks = Vec::from_iter(synthesize_words(text).iter().map(|word| {
        Vec::from_iter(word.audio.iter().flat_map(|sample| {
            std::iter::repeat_n(decode_ulaw(*sample).to_le_bytes(), factor as usize).flatten()
        }))
    }));
    let data_length = chunks.iter().map(Vec::len).sum::<usize>() as u32;
    let header = match fault {
        Some(FaultKind::RateLimit) => return build_rate_limit(),
        Some(FaultKind::Malformed) => b"ID3\x04 an MP3 file".into(),
        Some(FaultKind::Truncate) => build_wav_header(factor * SAMPLE_RATE_HZ, data_length),
        _ => build_wav_header(factor * SAMPLE_RATE_HZ, u32::MAX),
    };
    if let Some(chunk) = chunks.first_mut() {
        chunk.splice(..0, header);
    }
    (
        [(header::CONTENT_TYPE, "audio/wav")],
        build_body(&mock, chunks, fault),
    )
        .into_response()
}
