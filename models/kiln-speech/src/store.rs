//! The directory of model files, and their download from the Hugging Face hub.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use sha2::{Digest, Sha256};

const DEFAULT_ENDPOINT: &str = "https://huggingface.co";
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const MOONSHINE_REVISION: &str =
    "onnx-community/moonshine-base-ONNX/resolve/b1e9b6aae3c3c7298f10c3798393fdf38e8fbbad";
const MINILM_REVISION: &str =
    "Xenova/all-MiniLM-L6-v2/resolve/751bff37182d3f1213fa05d7196b954e230abad9";
const PIPER_REVISION: &str =
    "rhasspy/piper-voices/resolve/787e2bde51f316fdd6727dbe37b765f37c766413";

#[derive(Clone, Copy, Debug)]
pub(crate) struct ModelFile {
    revision: &'static str,
    path: &'static str,
    sha256: &'static str,
}

pub(crate) const MOONSHINE_ENCODER: ModelFile = ModelFile {
    revision: MOONSHINE_REVISION,
    path: "onnx/encoder_model_quantized.onnx",
    sha256: "1dd9ab0a7f987113d30affcba5a068d11c8f90fa0223caa3e491ade431ad9751",
};
pub(crate) const MOONSHINE_DECODER: ModelFile = ModelFile {
    revision: MOONSHINE_REVISION,
    path: "onnx/decoder_model_merged_quantized.onnx",
    sha256: "cc9f3cd6698a369c6008b41aa60aa3fb3322e7f03c9bdf19d8e6b7200afca4f3",
};
pub(crate) const MOONSHINE_TOKENIZER: ModelFile = ModelFile {
    revision: MOONSHINE_REVISION,
    path: "tokenizer.json",
    sha256: "7b913404bdd039af4756783218af4440bc07fb7d6d8258d677e34f95b3ec416f",
};
pub(crate) const MINILM_GRAPH: ModelFile = ModelFile {
    revision: MINILM_REVISION,
    path: "onnx/model_quantized.onnx",
    sha256: "afdb6f1a0e45b715d0bb9b11772f032c399babd23bfc31fed1c170afc848bdb1",
};
pub(crate) const MINILM_VOCABULARY: ModelFile = ModelFile {
    revision: MINILM_REVISION,
    path: "vocab.txt",
    sha256: "07eced375cec144d27c900241f3e339478dec958f92fddbc551f295c992038a3",
};
/// Every [`Voice`] has the phoneme ids of this file.
pub(crate) const PIPER_CONFIG: ModelFile = ModelFile {
    revision: PIPER_REVISION,
    path: "en/en_US/john/medium/en_US-john-medium.onnx.json",
    sha256: "af60f177b6b550f3d7a302720c0fb89e7f94a82b5dca464775ef63b1c69ba09a",
};

/// A Piper voice.
#[derive(Clone, Copy, Debug)]
pub struct Voice {
    pub(crate) file: ModelFile,
    /// Brings the voice to a telephone level.
    pub(crate) gain: f32,
}

impl Voice {
    /// Names the audio of this voice. Another release may pronounce a text differently.
    pub(crate) fn get_cache_name(&self) -> String {
        format!("{}-{}", &self.file.sha256[..16], env!("CARGO_PKG_VERSION"))
    }

    /// The agent's voice.
    pub const AGENT: Self = Self {
        file: ModelFile {
            revision: PIPER_REVISION,
            path: "en/en_US/john/medium/en_US-john-medium.onnx",
            sha256: "789c6c875726e627ddee93d51d8727859abe9c091c3d141591f4b83c2072e988",
        },
        gain: 2.2,
    };
    /// Another voice, for test callers.
    pub const CALLER: Self = Self {
        file: ModelFile {
            revision: PIPER_REVISION,
            path: "en/en_US/ljspeech/medium/en_US-ljspeech-medium.onnx",
            sha256: "6f52a751e2349abe7a76735eb09dc1875298c77ea2342ffd2fef79ff81b87f22",
        },
        gain: 1.0,
    };
}

pub(crate) fn format_hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A directory of model files. Only a missing file causes a request to the hub.
pub struct ModelStore {
    /// Where the files are.
    pub directory: PathBuf,
    endpoint: String,
}

impl ModelStore {
    /// `directory` defaults to `$KILN_MODEL_DIRECTORY`, or else to `~/.cache/kiln/models`.
    pub fn new(directory: Option<PathBuf>) -> Result<Self> {
        let directory = directory
            .or_else(|| std::env::var_os("KILN_MODEL_DIRECTORY").map(PathBuf::from))
            .or_else(|| Some(std::env::home_dir()?.join(".cache/kiln/models")))
            .context("there is no home directory; set KILN_MODEL_DIRECTORY")?;
        let endpoint = std::env::var("HF_ENDPOINT").unwrap_or_else(|_| DEFAULT_ENDPOINT.into());
        Ok(Self {
            directory,
            endpoint,
        })
    }

    /// Returns where `tts` workers keep the audio of fixed sentences. It can be deleted.
    pub fn get_phrase_directory(&self) -> PathBuf {
        self.directory.join("phrases")
    }

    /// Downloads the missing files that a cluster needs.
    pub fn fetch_cluster_models(&self) -> Result<()> {
        [
            MOONSHINE_ENCODER,
            MOONSHINE_DECODER,
            MOONSHINE_TOKENIZER,
            MINILM_GRAPH,
            MINILM_VOCABULARY,
            PIPER_CONFIG,
            Voice::AGENT.file,
        ]
        .into_iter()
        .try_for_each(|file| self.fetch_file(file).map(drop))
    }

    pub(crate) fn fetch_file(&self, file: ModelFile) -> Result<PathBuf> {
        let name = file.path.rsplit('/').next().unwrap_or(file.path);
        let path = self.directory.join(name);
        if !path.exists() {
            let url = format!(
                "{}/{}/{}",
                self.endpoint.trim_end_matches('/'),
                file.revision,
                file.path
            );
            self.download_file(&url, file.sha256, &path)
                .with_context(|| format!("cannot download {url} to {}", path.display()))?;
        }
        Ok(path)
    }

    fn download_file(&self, url: &str, expected_sha256: &str, path: &Path) -> Result<()> {
        std::fs::create_dir_all(&self.directory)?;
        // Nodes that start together download each file once.
        let lock = std::fs::File::open(&self.directory)?;
        lock.lock()?;
        if path.exists() {
            return Ok(());
        }
        let partial_path = path.with_added_extension("partial");
        let mut output = std::fs::File::create(&partial_path)?;
        let mut hasher = Sha256::new();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let client = reqwest::Client::builder()
                .read_timeout(READ_TIMEOUT)
                .build()?;
            let mut response = client.get(url).send().await?.error_for_status()?;
            let progress = ProgressBar::new(response.content_length().unwrap_or(0))
                .with_style(ProgressStyle::with_template(
                    "Downloading {msg} {wide_bar} {bytes}/{total_bytes}",
                )?)
                .with_message(path.file_name().unwrap_or_default().display().to_string());
            while let Some(chunk) = response.chunk().await? {
                hasher.update(&chunk);
                output.write_all(&chunk)?;
                progress.inc(chunk.len() as u64);
            }
            anyhow::Ok(())
        })?;
        let sha256 = format_hexadecimal(&hasher.finalize());
        ensure!(
            sha256 == expected_sha256,
            "its SHA-256 is {sha256}, expected {expected_sha256}"
        );
        output.sync_all()?;
        Ok(std::fs::rename(partial_path, path)?)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_verified_download_is_kept_and_it_is_not_repeated() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let directory = tempfile::tempdir().unwrap();
        let store = ModelStore {
            directory: directory.path().join("models"),
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
        };
        let server = std::thread::spawn(move || {
            for body in ["abd", "ab", "abc"] {
                let (mut stream, _) = listener.accept().unwrap();
                BufReader::new(&stream)
                    .lines()
                    .find(|line| line.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\n{body}").unwrap();
            }
        });
        let file = ModelFile {
            revision: "owner/name/resolve/main",
            path: "onnx/model.onnx",
            sha256: "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
        };
        assert!(format!("{:#}", store.fetch_file(file).unwrap_err()).contains("SHA-256"));
        assert!(store.fetch_file(file).is_err());
        store.fetch_file(file).unwrap();
        server.join().unwrap();
        assert_eq!(
            std::fs::read(store.fetch_file(file).unwrap()).unwrap(),
            b"abc"
        );
    }
}
