//! Synthesizes the fixed sentences ahead, once for all workers that share a model directory.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use anyhow::Result;
use kiln_audio::FRAME_BYTES;
use sha2::{Digest, Sha256};

use super::Shared;
use super::piper::{Piper, Recording};
use crate::runtime::Runner;
use crate::store::format_hexadecimal;

/// Preparation yields to every other thread.
const NICENESS: i32 = 19;

fn get_path(directory: &Path, text: &str) -> PathBuf {
    directory.join(format_hexadecimal(&Sha256::digest(text)))
}

/// A file has the frame count of each word in a line of JSON, and then the audio.
fn encode_recording(recording: &Recording) -> Vec<u8> {
    let line = format!("{:?}\n", recording.word_frame_counts);
    [line.as_bytes(), &recording.audio].concat()
}

/// Returns `None` unless `bytes` are a whole recording of `text`.
fn decode_recording(bytes: &[u8], text: &str) -> Option<Recording> {
    let (line, audio) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n')? + 1);
    let counts: Vec<u16> = serde_json::from_slice(line).ok()?;
    let frame_count: usize = counts.iter().copied().map(usize::from).sum();
    let has_all_words = counts.len() == text.split_whitespace().count() && !counts.contains(&0);
    (has_all_words && frame_count * FRAME_BYTES == audio.len()).then(|| Recording {
        word_frame_counts: counts.into_iter().map(u32::from).collect(),
        audio: audio.to_vec(),
    })
}

fn read_recording(directory: &Path, text: &str) -> Option<Recording> {
    decode_recording(&std::fs::read(get_path(directory, text)).ok()?, text)
}

/// Without a writable `directory`, each worker synthesizes the recording at each start.
fn prepare_recording(
    piper: &Piper,
    runner: &Runner,
    directory: &Path,
    text: &str,
) -> Result<Recording> {
    let _lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    if let Some(recording) = read_recording(directory, text) {
        return Ok(recording);
    }
    let (mut recording, mut vocoding) = piper.plan_text(runner, text)?;
    while !vocoding.extend_audio(piper, runner, &mut recording)? {}
    _ = std::fs::write(get_path(directory, text), encode_recording(&recording));
    Ok(recording)
}

/// Loads the stored phrases, and starts a thread that prepares the others until the worker ends.
pub(super) fn start_preparation(shared: &Arc<Shared>) -> Result<()> {
    let directory = shared.phrase_directory.clone();
    _ = std::fs::create_dir_all(&directory);
    let mut missing_texts = Vec::new();
    for text in shared.phrases.list_sources() {
        match read_recording(&directory, &text) {
            Some(recording) => shared.cache.lock().insert_fixed(text, Arc::new(recording)),
            None => missing_texts.push(text),
        }
    }
    let shared = Arc::downgrade(shared);
    let prepare_texts = move |runner: &Runner| {
        // On Linux this affects only the calling thread. A refusal only costs latency.
        let _ = rustix::process::nice(NICENESS);
        for (text, shared) in missing_texts
            .into_iter()
            .zip(std::iter::from_fn(|| Weak::upgrade(&shared)))
        {
            match prepare_recording(&shared.piper, runner, &directory, &text) {
                Ok(recording) => shared.cache.lock().insert_fixed(text, Arc::new(recording)),
                Err(error) => tracing::warn!("cannot prepare the phrase {text:?}: {error:#}"),
            }
        }
    };
    std::thread::Builder::new().spawn(move || {
        let runner = Runner::new();
        runner.0.run(|| prepare_texts(&runner))
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_recording_of_the_text_is_decoded() {
        let recording = Recording {
            word_frame_counts: vec![1, 2],
            audio: vec![b'\n'; 3 * FRAME_BYTES],
        };
        let bytes = encode_recording(&recording);
        assert_eq!(decode_recording(&bytes, "Thank you."), Some(recording));
        assert_eq!(decode_recording(&bytes, "Thanks."), None);
        assert!(
            (0..bytes.len()).all(|end| decode_recording(&bytes[..end], "Thank you.").is_none())
        );
    }
}
