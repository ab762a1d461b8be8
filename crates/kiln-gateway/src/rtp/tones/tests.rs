use kiln_audio::g711::encode_ulaw;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Generates `key` with the given factor on each frequency and amplitude of each tone.
pub(in crate::rtp) fn generate_tone(
    key: u8,
    sample_count: usize,
    factors: [f32; 2],
    amplitudes: [f32; 2],
    rng: &mut SmallRng,
) -> Vec<u8> {
    let index = KEYS.iter().position(|other| *other == key).unwrap();
    let frequencies = [FREQUENCIES[index / 4], FREQUENCIES[4 + index % 4]];
    let phases: [f32; 2] = rng.random();
    (0..sample_count)
        .map(|sample_index| {
            let time = sample_index as f32 / SAMPLE_RATE;
            let tones = [0, 1].map(|tone| {
                amplitudes[tone]
                    * (TAU * (frequencies[tone] * factors[tone] * time + phases[tone])).sin()
            });
            // Noise about 24 dB below the tones.
            let noise = rng.random_range(-0.1..0.1) * amplitudes[0];
            encode_ulaw((tones[0] + tones[1] + noise) as i16)
        })
        .collect()
}

fn detect_keys(samples: &[u8]) -> Vec<u8> {
    let mut detector = ToneDetector::default();
    (samples.as_chunks().0.iter())
        .filter_map(|block| match detector.handle_block(block) {
            ToneState::Starts(key) => Some(key),
            _ => None,
        })
        .collect()
}

#[test]
fn shortest_presses_are_detected_at_any_offset_level_twist_and_allowed_frequency() {
    for seed in 0..2000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let key = KEYS[seed as usize % 16];
        let factors = [(); 2].map(|()| rng.random_range(0.985..=1.015));
        let row_amplitude = rng.random_range(1300.0..11_000.0);
        let twist = 10f32.powf(rng.random_range(-8.0..4.0) / 20.);
        let mut samples = vec![0xFF; rng.random_range(0..BLOCK_SIZE)];
        for _ in 0..2 {
            let amplitudes = [row_amplitude, row_amplitude * twist];
            samples.extend(generate_tone(key, 320, factors, amplitudes, rng));
            samples.extend([0xFF; 320]);
        }
        assert_eq!(detect_keys(&samples), [key, key], "seed {seed}");
    }
}

#[test]
fn short_detuned_and_single_tones_are_not_keys() {
    for seed in 0..320 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        for (sample_count, factors, amplitudes) in [
            (160, [1., 1.], [5000., 5000.]),
            (800, [1.035, 1.], [5000., 5000.]),
            (800, [1., 0.965], [5000., 5000.]),
            (800, [1., 1.], [5000., 0.]),
        ] {
            let mut samples = vec![0xFF; rng.random_range(0..BLOCK_SIZE)];
            let key = KEYS[seed as usize % 16];
            samples.extend(generate_tone(key, sample_count, factors, amplitudes, rng));
            samples.extend([0xFF; 160]);
            assert_eq!(detect_keys(&samples), [0u8; 0], "seed {seed}, {factors:?}");
        }
    }
}

#[test]
fn press_survives_an_interruption_of_10_ms() {
    let rng = &mut SmallRng::seed_from_u64(0);
    for offset in 400..480 {
        let mut samples = generate_tone(b'5', 1200, [1.; 2], [5000.; 2], rng);
        samples[offset..offset + 80].fill(0xFF);
        assert_eq!(detect_keys(&samples), b"5");
    }
}

fn read_recordings(directory: &std::path::Path, samples: &mut Vec<u8>) {
    for entry in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_dir() {
            read_recordings(&entry.path(), samples);
        } else if entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "wav")
        {
            samples.extend(kiln_audio::wav::read_wav(&entry.path()).unwrap().concat());
        }
    }
}

/// `.ci/steps/telephony.sh` supplies the recordings.
#[test]
#[ignore = "needs KILN_SPEECH_DIRECTORY, a directory of 8 kHz WAV files of speech"]
fn recorded_speech_has_no_keys() {
    let mut samples = Vec::new();
    read_recordings(
        std::env::var("KILN_SPEECH_DIRECTORY").unwrap().as_ref(),
        &mut samples,
    );
    assert!(
        samples.len() > 8000 * 600,
        "expected over 10 minutes of speech"
    );
    assert_eq!(String::from_utf8(detect_keys(&samples)).unwrap(), "");
}
