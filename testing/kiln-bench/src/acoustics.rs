//! The steady noise and the echo that a trunk adds to the caller's frames that hold no word.

use std::collections::VecDeque;
use std::f32::consts::TAU;
use std::sync::LazyLock;
use std::time::Duration;

use kiln_audio::g711::{decode_frame, decode_ulaw, encode_frame};
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::random::{convert_ms, derive_rng, draw_ms};
use crate::workload::Trunk;

const SAMPLE_US: u64 = 125;
const FRAME_SAMPLES: u64 = FRAME_BYTES as u64;
const FULL_SCALE: f32 = 32768.0;
const MAX_DRIFT_DB: f32 = 3.0;
/// The handset plays an agent frame that is at most this late without a gap.
const MAX_PLAYOUT_JITTER_SAMPLES: u64 = 2 * FRAME_SAMPLES;
/// 10 s. A multiple of the frame length and of the hum's period.
const NOISE_SAMPLES: usize = 80_000;

/// White noise, pink noise above 50 Hz, and mains hum. Each has an RMS level of 1.
static NOISES: LazyLock<[Vec<f32>; 3]> = LazyLock::new(|| {
    let rng = derive_rng(0, "noise floor", 0);
    let white: Vec<f32> = rng
        .sample_iter(rand_distr::StandardNormal)
        .take(NOISE_SAMPLES)
        .collect();
    // First-order low-pass filters at 50, 200, 800 and 3,200 Hz, whose sum falls 3 dB an octave.
    let mut filters = [
        (0.961, 0.308, 0.0),
        (0.855, 0.290, 0.0),
        (0.533, 0.467, 0.0),
        (0.081, 0.919, 0.0),
    ];
    let pink = white.iter().map(|sample| {
        let outputs = filters.iter_mut().map(|(pole, gain, output)| {
            *output = *pole * *output + *gain * sample;
            *output
        });
        outputs.sum::<f32>()
    });
    let hum = (0..NOISE_SAMPLES).map(|index| {
        let phase = TAU * (index % 160) as f32 / 160.0;
        (1..=12_u8)
            .map(f32::from)
            .map(|harmonic| (phase * harmonic + harmonic * harmonic).sin() / harmonic)
            .sum::<f32>()
    });
    [pink.collect(), hum.collect(), white].map(|samples: Vec<f32>| {
        let level = compute_rms(&samples);
        samples.iter().map(|sample| sample / level).collect()
    })
});

pub(crate) struct Acoustics {
    noise: Option<NoiseFloor>,
    echo: Option<Echo>,
}

struct NoiseFloor {
    samples: &'static [f32],
    level_dbfs: f32,
    /// The drift is a sine of this period.
    drift_period_frames: u64,
    /// Added to the frame's index, so that calls differ.
    frame_offset: u64,
}

struct Echo {
    gain: f32,
    /// From the platform's edge to the caller's microphone.
    delay: Duration,
    /// Agent frames, after the sample time at which the echo of each starts.
    frames: VecDeque<(u64, Audio)>,
    end_sample: u64,
}

impl Acoustics {
    /// Draws one call's conditions. Returns `None` if `trunk` has neither noise nor echo.
    pub fn draw(trunk: &Trunk, mut rng: SmallRng) -> Option<Self> {
        let noise = trunk.noise_floor_dbfs.map(|level_dbfs| NoiseFloor {
            samples: &NOISES[rng.random_range(0..NOISES.len())],
            level_dbfs: level_dbfs as f32,
            drift_period_frames: rng.random_range(500..2000),
            frame_offset: rng.random::<u32>().into(),
        });
        let echo = trunk
            .echo_loss_db
            .zip(trunk.echo_delay_ms)
            .map(|(loss_db, delay_ms)| Echo {
                gain: convert_db(-loss_db as f32),
                delay: convert_ms(trunk.delay_ms) + draw_ms(&delay_ms, &mut rng),
                frames: VecDeque::new(),
                end_sample: 0,
            });
        (noise.is_some() || echo.is_some()).then_some(Self { noise, echo })
    }

    /// Queues the echo of an agent frame that left the platform's edge at `time`.
    pub fn handle_agent_frame(&mut self, time: Timestamp, audio: &Audio) {
        if let Some(echo) = &mut self.echo {
            let mut start_sample = (time + echo.delay).as_micros() / SAMPLE_US;
            if start_sample <= echo.end_sample + MAX_PLAYOUT_JITTER_SAMPLES {
                start_sample = echo.end_sample;
            }
            echo.end_sample = start_sample + FRAME_SAMPLES;
            echo.frames.push_back((start_sample, *audio));
        }
    }

    /// Adds noise and echo to `audio`, the caller's 20 ms that end at `end_time`.
    pub fn mix_frame(&mut self, end_time: Timestamp, audio: &mut Audio) {
        let end_sample = end_time.as_micros() / SAMPLE_US;
        let mut samples = decode_frame(audio).map(f32::from);
        if let Some(noise) = &self.noise {
            noise.add_to_frame(end_sample / FRAME_SAMPLES, &mut samples);
        }
        if let Some(echo) = &mut self.echo {
            echo.add_to_frame(end_sample - FRAME_SAMPLES, &mut samples);
        }
        *audio = encode_frame(&samples.map(|sample| sample as i16));
    }
}

impl NoiseFloor {
    fn add_to_frame(&self, frame_index: u64, samples: &mut [f32; FRAME_BYTES]) {
        let index = frame_index + self.frame_offset;
        let drift_phase =
            (index % self.drift_period_frames) as f32 / self.drift_period_frames as f32;
        let gain =
            FULL_SCALE * convert_db(self.level_dbfs + MAX_DRIFT_DB * (TAU * drift_phase).sin());
        let noise = &self.samples[(index * FRAME_SAMPLES) as usize % NOISE_SAMPLES..];
        for (sample, noise) in samples.iter_mut().zip(noise) {
            *sample += gain * noise;
        }
    }
}

impl Echo {
    fn add_to_frame(&mut self, first_sample: u64, samples: &mut [f32; FRAME_BYTES]) {
        while self
            .frames
            .pop_front_if(|(start, _)| *start + FRAME_SAMPLES <= first_sample)
            .is_some()
        {}
        let frames = self.frames.iter();
        for (start, audio) in frames.take_while(|(start, _)| *start < first_sample + FRAME_SAMPLES)
        {
            let source = &audio[first_sample.saturating_sub(*start) as usize..];
            let destination = &mut samples[start.saturating_sub(first_sample) as usize..];
            for (sample, code) in destination.iter_mut().zip(source) {
                *sample += self.gain * f32::from(decode_ulaw(*code));
            }
        }
    }
}

fn convert_db(decibels: f32) -> f32 {
    10_f32.powf(decibels / 20.0)
}

fn compute_rms(samples: &[f32]) -> f32 {
    (samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len() as f32).sqrt()
}

#[cfg(test)]
mod tests {
    use kiln_audio::SILENT_FRAME;
    use kiln_models::LogNormal;
    use kiln_models::script::{ScriptEncoder, ScriptFrame};

    use super::*;
    use crate::Workload;

    fn get_clean_trunk() -> Trunk {
        Workload::get_stock("peak").unwrap().trunks[0].clone()
    }

    fn render_frame(acoustics: &mut Acoustics, index: u64) -> [f32; FRAME_BYTES] {
        let mut audio = SILENT_FRAME;
        acoustics.mix_frame(Timestamp::from_millis(20 * (index + 1)), &mut audio);
        decode_frame(&audio).map(f32::from)
    }

    #[test]
    fn noise_floor_drifts_3_db_around_its_level() {
        let mut trunk = get_clean_trunk();
        assert!(Acoustics::draw(&trunk, derive_rng(0, "test", 0)).is_none());
        trunk.noise_floor_dbfs = Some(-32.0);
        for seed in 0..9 {
            let mut acoustics = Acoustics::draw(&trunk, derive_rng(seed, "test", 0)).unwrap();
            let samples: Vec<_> = (0..2000)
                .flat_map(|index| render_frame(&mut acoustics, index))
                .collect();
            let levels = samples
                .chunks(8000)
                .map(|second| 20.0 * (compute_rms(second) / FULL_SCALE).log10());
            let range = [
                levels.clone().fold(0.0, f32::min),
                levels.fold(-99.0, f32::max),
            ];
            assert!(
                (range[0] + 35.0).abs() < 0.6 && (range[1] + 29.0).abs() < 0.6,
                "{range:?}"
            );
        }
    }

    #[test]
    fn echo_is_a_delayed_quieter_copy_despite_jitter() {
        let mut trunk = get_clean_trunk();
        trunk.echo_loss_db = Some(20.0);
        trunk.echo_delay_ms = Some(LogNormal::new(105.01, 105.01).unwrap());
        let mut acoustics = Acoustics::draw(&trunk, derive_rng(0, "test", 0)).unwrap();
        let mut encoder = ScriptEncoder::new(1);
        let mut expected = vec![0.0; 105 * 8];
        for time_ms in [0, 27, 39] {
            let audio = encoder.encode_frame(&ScriptFrame::Noise);
            acoustics.handle_agent_frame(Timestamp::from_millis(time_ms), &audio);
            expected.extend(decode_frame(&audio).map(|sample| f32::from(sample) / 10.0));
        }
        expected.resize(10 * FRAME_BYTES, 0.0);
        let samples = (0..10).flat_map(|index| render_frame(&mut acoustics, index));
        // Half a μ-law step at this level.
        assert!(
            samples
                .zip(expected)
                .all(|(actual, expected)| (actual - expected).abs() <= 18.0)
        );
    }
}
