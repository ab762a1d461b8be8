//! Converts a WAV file to telephone audio while it arrives.

use kiln_audio::SAMPLE_RATE_HZ;
use kiln_audio::g711::encode_ulaw;
use kiln_audio::resampler::Resampler;
use kiln_endpoint::Failure;

use crate::error::build_failure;

const MAX_HEADER_BYTES: usize = 64 << 10;
/// A server that streams declares 0, or at least this much data.
const MIN_UNKNOWN_LENGTH: usize = 1 << 29;
const SAMPLE_RATES_HZ: [u32; 8] = [
    8_000, 11_025, 16_000, 22_050, 24_000, 32_000, 44_100, 48_000,
];

#[derive(Default)]
pub(crate) struct WavStream {
    /// The header, or a part of a sample.
    pending_bytes: Vec<u8>,
    format: Option<Format>,
    samples: Vec<f32>,
    output_count: usize,
}

struct Format {
    is_float: bool,
    /// The size of one sample of all channels.
    block_bytes: usize,
    /// The data that the header has declared and that has not arrived.
    remaining_bytes: Option<usize>,
    resampler: Option<Resampler>,
}

fn read_integer(bytes: &[u8]) -> usize {
    (bytes.iter().rev()).fold(0, |value, byte| value << 8 | usize::from(*byte))
}

/// Returns the format and the offset of the samples, once `bytes` has the whole header.
fn parse_header(bytes: &[u8]) -> Result<Option<(Format, usize)>, Failure> {
    if bytes.len() >= 12 && (&bytes[..4], &bytes[8..12]) != (b"RIFF", b"WAVE") {
        return Err(build_failure("the server's audio is not a WAV file"));
    }
    let (mut offset, mut description) = (12, &[][..]);
    while let Some(header) = bytes.get(offset..offset + 8) {
        let (length, start) = (read_integer(&header[4..]), offset + 8);
        match &header[..4] {
            b"data" => return Ok(Some((parse_format(description, length)?, start))),
            b"fmt " => description = bytes.get(start..start + length).unwrap_or_default(),
            _ => {}
        }
        offset = start + length.next_multiple_of(2);
    }
    match offset > MAX_HEADER_BYTES {
        true => Err(build_failure(format!(
            "the WAV header exceeds {MAX_HEADER_BYTES} bytes"
        ))),
        false => Ok(None),
    }
}

fn parse_format(description: &[u8], data_length: usize) -> Result<Format, Failure> {
    const PCM: usize = 1;
    const FLOAT: usize = 3;
    const EXTENSIBLE: usize = 0xFFFE;
    let read_field = |range| description.get(range).map_or(0, read_integer);
    let [tag, channel_count, rate, bits] = [0..2, 2..4, 4..8, 14..16].map(read_field);
    let tag = if tag == EXTENSIBLE {
        read_field(24..26)
    } else {
        tag
    };
    if !matches!(
        (tag, bits, channel_count),
        (PCM, 16, 1..=2) | (FLOAT, 32, 1..=2)
    ) || !SAMPLE_RATES_HZ.contains(&(rate as u32))
    {
        return Err(build_failure(format!(
            "expected a WAV file of 16-bit PCM or 32-bit floats at one of {SAMPLE_RATES_HZ:?} Hz, found format {tag} with {bits} bits and {channel_count} channels at {rate} Hz"
        )));
    }
    let output_rate = SAMPLE_RATE_HZ as usize;
    Ok(Format {
        is_float: tag == FLOAT,
        block_bytes: channel_count * bits / 8,
        remaining_bytes: (1..MIN_UNKNOWN_LENGTH)
            .contains(&data_length)
            .then_some(data_length),
        resampler: (rate != output_rate).then(|| Resampler::new(rate, output_rate)),
    })
}

impl WavStream {
    /// Returns the μ-law samples that `bytes` completes.
    pub fn convert_bytes(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Failure> {
        self.pending_bytes.extend_from_slice(bytes);
        if self.format.is_none()
            && let Some((format, offset)) = parse_header(&self.pending_bytes)?
        {
            self.pending_bytes.drain(..offset);
            self.format = Some(format);
        }
        let Some(format) = &mut self.format else {
            return Ok(Vec::new());
        };
        self.pending_bytes
            .truncate(format.remaining_bytes.unwrap_or(usize::MAX));
        let byte_count = self.pending_bytes.len() / format.block_bytes * format.block_bytes;
        let blocks = self.pending_bytes.chunks_exact(format.block_bytes);
        self.samples
            .extend(blocks.map(|block| match format.is_float {
                true => f32::from_le_bytes([block[0], block[1], block[2], block[3]]) * 32_768.0,
                false => i16::from_le_bytes([block[0], block[1]]).into(),
            }));
        self.pending_bytes.drain(..byte_count);
        format.remaining_bytes = format.remaining_bytes.map(|count| count - byte_count);
        let radius = format
            .resampler
            .as_ref()
            .map_or(0, |resampler| resampler.radius);
        Ok(self.encode_samples(self.samples.len().saturating_sub(radius)))
    }

    /// Returns the last samples. With `is_delimited`, the transport has shown that the body is whole.
    pub fn finish_stream(&mut self, is_delimited: bool) -> Result<Vec<u8>, Failure> {
        match self.format.as_ref().map(|format| format.remaining_bytes) {
            Some(Some(0)) => {}
            Some(None) if is_delimited => {}
            Some(None) => {
                return Err(build_failure(
                    "the audio may be truncated: neither the WAV header nor the HTTP response has a length",
                ));
            }
            _ => return Err(build_failure("the server's WAV file is truncated")),
        }
        Ok(self.encode_samples(self.samples.len()))
    }

    /// Encodes the new output up to input sample `end_index`.
    fn encode_samples(&mut self, end_index: usize) -> Vec<u8> {
        let encode_sample = |sample: f32| encode_ulaw(sample as i16);
        let audio = match self
            .format
            .as_ref()
            .and_then(|format| format.resampler.as_ref())
        {
            Some(resampler) => {
                let indexes = self.output_count..resampler.convert_count(end_index);
                Vec::from_iter(
                    resampler
                        .resample(&self.samples, indexes)
                        .map(encode_sample),
                )
            }
            None => Vec::from_iter(self.samples.drain(..).map(encode_sample)),
        };
        self.output_count += audio.len();
        audio
    }
}

#[cfg(test)]
mod tests {
    use kiln_audio::g711::decode_ulaw;

    use super::*;

    fn compute_tone(index: usize, rate: usize) -> f32 {
        8_000.0 * (index as f32 * 440.0 * std::f32::consts::TAU / rate as f32).sin()
    }

    /// Returns one second of a tone, whose header declares `data_length`.
    fn build_file(rate: usize, data_length: u32) -> Vec<u8> {
        let samples = (0..rate).flat_map(|index| (compute_tone(index, rate) as i16).to_le_bytes());
        let header = kiln_speech_mock::build_wav_header(rate as u32, data_length);
        header.into_iter().chain(samples).collect()
    }

    fn convert_file(
        file: &[u8],
        chunk_bytes: usize,
        is_delimited: bool,
    ) -> Result<Vec<u8>, Failure> {
        let (mut stream, mut audio) = (WavStream::default(), Vec::new());
        for chunk in file.chunks(chunk_bytes) {
            audio.extend(stream.convert_bytes(chunk)?);
        }
        Ok([audio, stream.finish_stream(is_delimited)?].concat())
    }

    #[test]
    fn any_rate_and_chunk_size_give_the_same_telephone_audio() {
        for (rate, chunk_bytes) in [(8_000, 7), (22_050, 1), (24_000, 4_801), (48_000, 1 << 20)] {
            let audio = convert_file(&build_file(rate, u32::MAX), chunk_bytes, true).unwrap();
            assert_eq!(audio.len(), 8_000);
            for (index, sample) in audio.iter().enumerate().take(7_900).skip(100) {
                let error = f32::from(decode_ulaw(*sample)) - compute_tone(index, 8_000);
                assert!(error.abs() < 300.0, "{rate} Hz, sample {index}");
            }
        }
    }

    #[test]
    fn only_a_file_that_is_known_to_be_whole_is_accepted() {
        let file = build_file(8_000, 16_000);
        let with_trailer = [&file[..], b"LIST\x04\0\0\0INFO"].concat();
        assert_eq!(
            convert_file(&with_trailer, 100, false).unwrap().len(),
            8_000
        );
        for file in [
            &file[..9_000],
            &file[..20],
            &build_file(8_000, 0),
            b"{\"error\": \"no\"}",
        ] {
            assert!(convert_file(file, 100, false).is_err());
        }
    }
}
