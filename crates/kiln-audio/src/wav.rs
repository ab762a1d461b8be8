//! Reading and writing 8 kHz, 16-bit PCM WAV files.

use std::io::Cursor;
use std::path::{Path, PathBuf};

use hound::{SampleFormat, WavReader, WavSpec, WavWriter};

use crate::SAMPLE_RATE_HZ;
use crate::g711::{decode_ulaw, encode_ulaw};

/// Why a WAV file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum WavError {
    /// The bytes are not a PCM WAV file.
    #[error("invalid WAV data: {0}")]
    Invalid(#[from] hound::Error),
    /// The sample rate or sample format is not supported.
    #[error(
        "expected 8000 Hz 16-bit PCM, found {sample_rate} Hz with {bits_per_sample} bits per sample"
    )]
    UnsupportedFormat {
        /// Sample rate of the file in hertz.
        sample_rate: u32,
        /// Sample width of the file.
        bits_per_sample: u16,
    },
    /// The file at `path` could not be read, decoded or written.
    #[error("{}: {cause}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// The I/O or format error.
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
}

/// Encodes μ-law `channels` as a 16-bit PCM WAV file. Shorter channels are padded with silence.
///
/// # Panics
/// If `channels` is empty.
pub fn encode_wav(channels: &[&[u8]]) -> Result<Vec<u8>, WavError> {
    let sample_count = channels
        .iter()
        .map(|channel| channel.len())
        .max()
        .expect("`channels` is empty");
    let spec = WavSpec {
        channels: channels.len() as u16,
        sample_rate: SAMPLE_RATE_HZ,
        bits_per_sample: 16,
        sample_format: SampleFormat::Int,
    };
    let mut output = Cursor::new(Vec::new());
    let mut writer = WavWriter::new(&mut output, spec)?;
    for index in 0..sample_count {
        for channel in channels {
            writer.write_sample(channel.get(index).copied().map_or(0, decode_ulaw))?;
        }
    }
    writer.finalize()?;
    Ok(output.into_inner())
}

/// Decodes an 8 kHz, 16-bit PCM WAV file into the μ-law samples of each channel.
pub fn decode_wav(bytes: &[u8]) -> Result<Vec<Vec<u8>>, WavError> {
    let mut reader = WavReader::new(bytes)?;
    let WavSpec {
        channels: channel_count,
        sample_rate,
        bits_per_sample,
        ..
    } = reader.spec();
    if sample_rate != SAMPLE_RATE_HZ || bits_per_sample != 16 {
        return Err(WavError::UnsupportedFormat {
            sample_rate,
            bits_per_sample,
        });
    }
    let mut channels = vec![Vec::new(); usize::from(channel_count)];
    for (index, sample) in reader.samples::<i16>().enumerate() {
        channels[index % usize::from(channel_count)].push(encode_ulaw(sample?));
    }
    Ok(channels)
}

/// Writes μ-law `channels` to `path`; see [`encode_wav`].
pub fn write_wav(path: &Path, channels: &[&[u8]]) -> Result<(), WavError> {
    std::fs::write(path, encode_wav(channels)?).map_err(|cause| attach_path(path, cause))
}

/// Reads the μ-law samples of each channel from `path`; see [`decode_wav`].
pub fn read_wav(path: &Path) -> Result<Vec<Vec<u8>>, WavError> {
    let bytes = std::fs::read(path).map_err(|cause| attach_path(path, cause))?;
    decode_wav(&bytes).map_err(|cause| attach_path(path, cause))
}

fn attach_path(path: &Path, cause: impl std::error::Error + Send + Sync + 'static) -> WavError {
    WavError::File {
        path: path.to_owned(),
        cause: Box::new(cause),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_pads_the_shorter_channel() {
        let bytes = encode_wav(&[&[0x10, 0x90, 0x33], &[0x44]]).unwrap();
        assert_eq!(
            decode_wav(&bytes).unwrap(),
            [[0x10, 0x90, 0x33], [0x44, 0xFF, 0xFF]]
        );
    }

    #[test]
    fn rejects_other_sample_rates() {
        let mut bytes = encode_wav(&[&[0x10]]).unwrap();
        bytes[24..28].copy_from_slice(&16_000_u32.to_le_bytes());
        bytes[28..32].copy_from_slice(&32_000_u32.to_le_bytes());
        assert!(matches!(
            decode_wav(&bytes),
            Err(WavError::UnsupportedFormat {
                sample_rate: 16_000,
                ..
            })
        ));
    }

    #[test]
    fn file_errors_name_the_path() {
        let error = read_wav(Path::new("missing.wav")).unwrap_err();
        assert!(error.to_string().starts_with("missing.wav: "), "{error}");
    }
}
