//! Finds DTMF tones in audio, with the tolerances of ITU-T Q.24.
//!
//! A press is three 10 ms blocks in a row whose energy is almost all in one row and one column tone.
//! The phase advance between blocks gives each tone's frequency, which rejects the harmonics of a voice.

use std::f32::consts::TAU;
use std::sync::LazyLock;

use kiln_audio::g711::decode_ulaw;

pub(super) const BLOCK_SIZE: usize = 80;
/// The rows, then the columns, in Hz.
const FREQUENCIES: [f32; 8] = [697., 770., 852., 941., 1209., 1336., 1477., 1633.];
const KEYS: &[u8; 16] = b"123A456B789C*0#D";
const SAMPLE_RATE: f32 = 8000.;
/// A tone of 40 ms always has this many whole blocks.
pub(super) const MIN_BLOCK_COUNT: u8 = 3;
/// A press survives an interruption of 10 ms, which can spoil this many blocks.
const MAX_DROPOUT_COUNT: u8 = 2;
/// The mean square of a tone at -36 dBm0.
const MIN_TONE_POWER: f32 = 65_000.;
/// Two tones that are 1.5% off, in noise 20 dB down, keep this share of a block's energy.
const MIN_ENERGY_SHARE: f32 = 0.75;
/// The limit on the ratio of the two tones' powers: 8 dB, and the error of one block.
const MAX_TWIST: f32 = 12.;
/// Q.24 accepts 1.5% and rejects 3.5%.
const MAX_FREQUENCY_ERROR: f32 = 0.022;
/// The limit on the ratio of a tone's power in consecutive blocks.
const MAX_POWER_CHANGE: f32 = 2.;

/// For each sample of a block, the cosine and then the sine of each frequency.
static BASIS: LazyLock<[[f32; 16]; BLOCK_SIZE]> = LazyLock::new(|| {
    std::array::from_fn(|sample_index| {
        std::array::from_fn(|index| {
            let angle = TAU * FREQUENCIES[index % 8] * sample_index as f32 / SAMPLE_RATE;
            if index < 8 { angle.cos() } else { -angle.sin() }
        })
    })
});

/// The share of a tone at the second frequency that appears in the sum for the first.
static LEAKAGE: LazyLock<[[Phasor; 8]; 8]> = LazyLock::new(|| {
    FREQUENCIES.map(|own| {
        FREQUENCIES.map(|other| {
            let angles =
                (0..BLOCK_SIZE).map(|index| TAU * (other - own) * index as f32 / SAMPLE_RATE);
            let compute_mean = |function| {
                angles
                    .clone()
                    .map::<f32, fn(f32) -> f32>(function)
                    .sum::<f32>()
                    / BLOCK_SIZE as f32
            };
            (compute_mean(f32::cos), compute_mean(f32::sin))
        })
    })
});

/// A complex number.
type Phasor = (f32, f32);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ToneState {
    Absent,
    Starts(u8),
    /// Includes the blocks in which the tone ends.
    Continues(u8),
}

#[derive(Clone, Copy)]
struct Tone {
    frequency_index: u8,
    power: f32,
    /// In cycles.
    phase: f32,
}

impl Tone {
    fn continues(&self, previous: &Self) -> bool {
        let cycle_count =
            FREQUENCIES[usize::from(self.frequency_index)] * BLOCK_SIZE as f32 / SAMPLE_RATE;
        let error = self.phase - previous.phase - cycle_count;
        self.frequency_index == previous.frequency_index
            && (error - error.round()).abs() <= cycle_count * MAX_FREQUENCY_ERROR
            && is_ratio_within(self.power, previous.power, MAX_POWER_CHANGE)
    }
}

#[derive(Default)]
pub(super) struct ToneDetector {
    previous_tones: Option<[Tone; 2]>,
    /// The consecutive blocks with `previous_tones`.
    block_count: u8,
    /// The key that is down, and the blocks since it was last heard.
    press: Option<(u8, u8)>,
}

impl ToneDetector {
    /// Handles the next block of μ-law samples.
    pub fn handle_block(&mut self, block: &[u8; BLOCK_SIZE]) -> ToneState {
        let tones = find_tones(block);
        self.block_count = match (tones, std::mem::replace(&mut self.previous_tones, tones)) {
            (Some([row, column]), Some(previous))
                if row.continues(&previous[0]) && column.continues(&previous[1]) =>
            {
                self.block_count.saturating_add(1)
            }
            (tones, _) => tones.is_some().into(),
        };
        let heard_key = tones.map(|[row, column]| {
            KEYS[usize::from(4 * row.frequency_index + column.frequency_index - 4)]
        });
        self.press = self.press.and_then(|(key, dropout_count)| {
            let dropout_count = if heard_key == Some(key) {
                0
            } else {
                dropout_count + 1
            };
            (dropout_count <= MAX_DROPOUT_COUNT).then_some((key, dropout_count))
        });
        match (self.press, heard_key) {
            (Some((key, _)), _) => ToneState::Continues(key),
            (None, Some(key)) if self.block_count >= MIN_BLOCK_COUNT => {
                self.press = Some((key, 0));
                ToneState::Starts(key)
            }
            _ => ToneState::Absent,
        }
    }
}

/// Returns the row and column tones, if `block` has little else.
fn find_tones(block: &[u8; BLOCK_SIZE]) -> Option<[Tone; 2]> {
    // Most blocks are quiet: no sample is outside the two lowest μ-law segments.
    if block.iter().fold(0x60, |bits, sample| bits & sample) == 0x60 {
        return None;
    }
    let (mut sums, mut energy) = ([0f32; 16], 0.);
    for (sample, basis) in block.iter().zip(&*BASIS) {
        let sample = f32::from(decode_ulaw(*sample));
        energy += sample * sample;
        for (sum, weight) in sums.iter_mut().zip(basis) {
            *sum += sample * weight;
        }
    }
    let get_phasor = |index: usize| (sums[index], sums[index + 8]);
    let [row, column] = [0, 4].map(|first| {
        let powers = (first..first + 4)
            .map(|index| (index, compute_power(get_phasor(index), get_phasor(index))));
        powers
            .fold(
                (first, 0.),
                |best, next| if next.1 > best.1 { next } else { best },
            )
            .0
    });
    // In a block this short, each tone leaks into the other's sum.
    let phasors = [(row, column), (column, row)].map(|(index, other_index)| {
        let (own, other, leakage) = (
            get_phasor(index),
            get_phasor(other_index),
            LEAKAGE[index][other_index],
        );
        (
            own.0 - other.0 * leakage.0 + other.1 * leakage.1,
            own.1 - other.0 * leakage.1 - other.1 * leakage.0,
        )
    });
    let powers = phasors.map(|phasor| compute_power(phasor, phasor));
    let joint_power =
        compute_power(phasors[0], get_phasor(row)) + compute_power(phasors[1], get_phasor(column));
    let is_key = powers[0].min(powers[1]) >= MIN_TONE_POWER
        && joint_power >= MIN_ENERGY_SHARE * energy / BLOCK_SIZE as f32
        && is_ratio_within(powers[0], powers[1], MAX_TWIST);
    is_key.then(|| {
        [0, 1].map(|index| Tone {
            frequency_index: [row, column][index] as u8,
            power: powers[index],
            phase: phasors[index].1.atan2(phasors[index].0) / TAU,
        })
    })
}

/// Returns the mean product of the two tones, of one frequency, that have these sums over a block.
fn compute_power(first: Phasor, second: Phasor) -> f32 {
    2. * (first.0 * second.0 + first.1 * second.1) / (BLOCK_SIZE * BLOCK_SIZE) as f32
}

fn is_ratio_within(first: f32, second: f32, limit: f32) -> bool {
    first.max(second) <= limit * first.min(second)
}

#[cfg(test)]
pub(super) mod tests;
