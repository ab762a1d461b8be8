//! Builds callers from the output of `prepare_spoken_corpus.py`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use kiln_bench::spoken::{Caller, SPEECH_AMPLITUDE, Speech, TurnKind, normalize_audio};
use kiln_protocol::ZONE_COUNT;
use rand::prelude::*;

/// One caller in this many refuses the offer.
const REFUSAL_INTERVAL: u32 = 6;
/// Different recordings of each kind of turn with the number.
const DICTATION_COUNT: usize = 4;

/// The kind and the speech of each recording of one speaker.
type Speaker = Vec<(String, Speech)>;

pub struct Corpus {
    speakers: Vec<Speaker>,
    noise_paths: Vec<PathBuf>,
}

fn read_mono(path: &Path) -> Result<Vec<u8>> {
    Ok(kiln_audio::wav::read_wav(path)?.swap_remove(0))
}

fn list_speeches<'a>(speaker: &'a Speaker, kind: &str) -> Vec<&'a Speech> {
    let recordings = speaker.iter().filter(|(other, _)| other == kind);
    recordings.map(|(_, speech)| speech).collect()
}

/// Appends `number` in groups of three, three and four digits.
fn append_number(
    speech: &mut Speech,
    number: &str,
    speaker: &Speaker,
    rng: &mut StdRng,
) -> Result<()> {
    for (index, digit) in number.char_indices() {
        let recording = (list_speeches(speaker, "digit").into_iter())
            .filter(|recording| recording.text.starts_with(digit))
            .choose(rng)
            .with_context(|| format!("a speaker has no recording of {digit}"))?;
        let pause_range_ms = match index {
            0 | 3 | 6 => 200..700,
            _ => 20..100,
        };
        speech.append_speech(rng.random_range(pause_range_ms), recording);
    }
    Ok(())
}

fn build_caller(speaker: &Speaker, index: u32, rng: &mut StdRng) -> Result<Caller> {
    let mut caller = Caller {
        caller_number: format!("+1555020{index:04}"),
        zone: index % ZONE_COUNT,
        // The stand-in claims system refuses numbers that start with 00 or 99.
        policy_number: (rng.random_range(1_000_000_000..9_900_000_000_u64)).to_string(),
        refuses: index % REFUSAL_INTERVAL == REFUSAL_INTERVAL - 1,
        ..Caller::default()
    };
    let answer_name = if caller.refuses {
        "refusal"
    } else {
        "approval"
    };
    for (kind, name) in [
        (TurnKind::Confirmation, "confirmation"),
        (TurnKind::Denial, "denial"),
        (TurnKind::Loss, "loss"),
        (TurnKind::Request, "request"),
        (TurnKind::Answer, answer_name),
        (TurnKind::Goodbye, "goodbye"),
    ] {
        let speeches = list_speeches(speaker, name).into_iter();
        (caller.turns).extend(speeches.map(|speech| (kind, speech.clone())));
    }
    caller.turns.shuffle(rng);
    let correction = list_speeches(speaker, "correction").pop().cloned();
    for (kind, prefix) in [(TurnKind::Number, None), (TurnKind::Correction, correction)] {
        for mut speech in vec![prefix.unwrap_or_default(); DICTATION_COUNT] {
            append_number(&mut speech, &caller.policy_number, speaker, rng)?;
            caller.turns.push((kind, speech));
        }
    }
    Ok(caller)
}

impl Corpus {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join("recordings.tsv");
        let text = std::fs::read_to_string(&path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let mut speakers = BTreeMap::<_, Speaker>::new();
        for line in text.lines() {
            let [speaker, kind, text, file] = Vec::from_iter(line.split('\t'))[..] else {
                bail!("expected a speaker, a kind, a text and a file, got {line:?}");
            };
            let speech = Speech::new(text, &read_mono(&directory.join(file))?);
            (speakers.entry(speaker).or_default()).push((kind.into(), speech));
        }
        let entries = std::fs::read_dir(directory.join("noises"))?;
        let mut noise_paths: Vec<_> =
            (entries.map(|entry| Ok(entry?.path()))).collect::<Result<_>>()?;
        noise_paths.sort();
        Ok(Self {
            speakers: speakers.into_values().collect(),
            noise_paths,
        })
    }

    /// Returns `count` callers, who share a speaker only if the corpus has fewer.
    pub fn build_callers(&self, count: u32, seed: u64, snr_db: Option<f32>) -> Result<Vec<Caller>> {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut speakers = Vec::from_iter(&self.speakers);
        speakers.shuffle(rng);
        let callers = (0..count).zip(speakers.iter().cycle());
        let callers = callers.map(|(index, speaker)| {
            let mut caller = build_caller(speaker, index, rng)?;
            let noise_path = self
                .noise_paths
                .choose(rng)
                .context("the corpus has no noises")?;
            if let Some(snr_db) = snr_db {
                let amplitude = SPEECH_AMPLITUDE * 10_f32.powf(-snr_db / 20.0);
                caller.noise = normalize_audio(&read_mono(noise_path)?, amplitude);
            }
            Ok(caller)
        });
        callers.collect()
    }
}
