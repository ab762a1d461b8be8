//! Measures voice detection on recorded speech, noise and echo, through a whole call.
//!
//! The stages are stand-ins: `asr` returns one word for a sound that overlaps the caller's speech.

use std::ops::Range;
use std::path::{Path, PathBuf};

use clap::Parser;
use kiln_audio::g711::{decode_ulaw, encode_ulaw};
use kiln_call::{Call, Context, Output, Prompt, PromptKind, RequestBody, RequestId};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::worker::{AudioChunk, ReplyWords, Transcript, Word, response};
use kiln_protocol::{Audio, CallId, FRAME_BYTES, FRAME_DURATION, Timestamp};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const AGENT_DBFS: f32 = -20.0;
const AGENT_FRAMES: usize = 150;
/// The caller speaks once in this many frames, and interrupts the last reply.
const EXCHANGE_FRAMES: usize = 500;
const EXCHANGE_COUNT: usize = 4;
const TOLERANCE_FRAMES: u32 = 10;

/// Prints one CSV row for each line condition. Files must be 8 kHz WAV.
#[derive(Parser)]
struct Arguments {
    /// A directory of the caller's utterances. Those with a pause inside are skipped.
    caller_directory: PathBuf,
    /// A directory of speech for the agent.
    agent_directory: PathBuf,
    /// Directories of noise, each of which is played at 10 dB SNR.
    noise_directories: Vec<PathBuf>,
    /// Calls for each condition.
    #[arg(long, default_value_t = 200)]
    calls: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

type Samples = Vec<f32>;

struct Condition {
    name: String,
    caller_dbfs: f32,
    noises: Vec<Samples>,
    echo_gain: f32,
}

#[derive(Default)]
struct Totals {
    unbroken_greeting_count: u32,
    unbroken_reply_count: u32,
    whole_utterance_count: u32,
    missed_utterance_count: u32,
    barge_in_frame_counts: Vec<u32>,
}

fn compute_power(samples: &[f32]) -> f32 {
    samples.iter().map(|sample| sample * sample).sum::<f32>() / samples.len() as f32
}

fn scale_samples(samples: &[f32], dbfs: f32) -> impl Iterator<Item = f32> + Clone {
    let gain = 32_768.0 * 10_f32.powf(dbfs / 20.0) / compute_power(samples).sqrt();
    samples.iter().map(move |sample| sample * gain)
}

fn read_recordings(directory: &Path) -> anyhow::Result<Vec<Samples>> {
    let mut paths: Vec<_> = directory
        .read_dir()?
        .flatten()
        .map(|entry| entry.path())
        .collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wav"));
    paths.sort();
    let read_samples = |path: &PathBuf| {
        let codes = kiln_audio::wav::read_wav(path)?.swap_remove(0);
        let samples: Samples = codes
            .into_iter()
            .map(|code| decode_ulaw(code).into())
            .collect();
        let mean = samples.iter().sum::<f32>() / samples.len() as f32;
        Ok(samples.iter().map(|sample| sample - mean).collect())
    };
    paths.iter().map(read_samples).collect()
}

/// Trims `samples` to the frames within 30 dB of the loudest. `None` if they are not one utterance.
fn trim_utterance(samples: Samples) -> Option<Samples> {
    let powers: Vec<f32> = samples
        .chunks_exact(FRAME_BYTES)
        .map(compute_power)
        .collect();
    let threshold = powers.iter().copied().fold(0.0, f32::max) / 1_000.0;
    let indexes: Vec<usize> = (0..powers.len())
        .filter(|index| powers[*index] > threshold)
        .collect();
    let frames = *indexes.first()?..indexes.last()? + 1;
    let has_pause = indexes.windows(2).any(|pair| pair[1] - pair[0] > 8);
    (!has_pause && (8..200).contains(&frames.len()))
        .then(|| samples[frames.start * FRAME_BYTES..frames.end * FRAME_BYTES].to_vec())
}

/// One call with stand-ins for the client, the log and the stages.
struct Simulation {
    call: Call,
    context: Context,
    agent_audio: Vec<u8>,
    spoken_ranges: Vec<Range<u32>>,
    detected_ranges: Vec<Range<u32>>,
    stream_start: (RequestId, u32),
}

impl Simulation {
    fn build_response(&mut self, output: Output) -> Option<(RequestId, response::Kind)> {
        match output {
            Output::Append { record, receipt } => {
                if let Some(Kind::UtteranceFinalized(utterance)) = record.kind
                    && !utterance.words.is_empty()
                {
                    self.detected_ranges
                        .push(utterance.first_frame..utterance.sound_end_frame());
                }
                self.call.handle_durable(receipt?, &mut self.context);
                None
            }
            Output::Pause | Output::Fence { .. } => {
                self.context.frames.clear();
                None
            }
            Output::Start(request) => Some((
                request.id,
                match request.body {
                    RequestBody::TurnDetector(_) => response::Kind::Score(0.9),
                    RequestBody::Reasoning { .. } => response::Kind::Words(ReplyWords {
                        text: "reply".into(),
                        plan: Some(Default::default()),
                        ..Default::default()
                    }),
                    RequestBody::Tts(_) => response::Kind::Chunk(AudioChunk {
                        audio: self.agent_audio.clone().into(),
                        word_frame_counts: vec![AGENT_FRAMES as u32],
                        is_last: true,
                    }),
                    _ => return None,
                },
            )),
            Output::AsrAudio {
                id,
                first_frame,
                audio,
                finalize,
                ..
            } => {
                if self.stream_start.0 != id {
                    self.stream_start = (id, first_frame);
                }
                let end_frame = first_frame + (audio.len() / FRAME_BYTES) as u32;
                let first_frame = self.stream_start.1;
                let has_speech = (self.spoken_ranges.iter())
                    .any(|range| range.start.max(first_frame) + 2 < range.end.min(end_frame));
                let word = Word {
                    text: "word".into(),
                    first_frame,
                    end_frame,
                };
                let words = Vec::from_iter(has_speech.then_some(word));
                let transcript = Transcript {
                    first_frame,
                    end_frame,
                    words,
                    is_final: true,
                    has_speech: Some(has_speech),
                    ..Default::default()
                };
                finalize.then_some((id, response::Kind::Transcript(transcript)))
            }
            _ => None,
        }
    }

    /// Plays `line` to the call and adds the echo to it. Returns the frames in which the agent played.
    fn run_call(&mut self, line: &mut [f32], echo_taps: &[(usize, f32)]) -> Vec<u32> {
        let (mut played_frames, mut played_epoch, mut played_frame_count) =
            (Vec::new(), Default::default(), 0);
        for sequence in 0..(line.len() / FRAME_BYTES) as u32 {
            let offset = sequence as usize * FRAME_BYTES;
            self.context.now += FRAME_DURATION;
            if !self.context.frames.is_empty() {
                let frame = self.context.frames.remove(0);
                (played_epoch, played_frame_count) = (frame.epoch, frame.index + 1);
                played_frames.push(sequence);
                for &(delay, gain) in echo_taps {
                    for (sample, code) in line.iter_mut().skip(offset + delay).zip(frame.audio) {
                        *sample += gain * f32::from(decode_ulaw(code));
                    }
                }
            }
            let audio: Audio =
                std::array::from_fn(|index| encode_ulaw(line[offset + index] as i16));
            let frame = CallerFrame {
                sequence,
                leg: 0,
                flags: 0,
                keypad: 0,
                client_clock_us: 0,
                played_epoch,
                played_frame_count,
                audio,
            };
            self.call.handle_frames([&frame], &mut self.context);
            while !self.context.outputs.is_empty() {
                let output = self.context.outputs.remove(0);
                if let Some((id, response)) = self.build_response(output) {
                    self.call.handle_response(id, response, &mut self.context);
                }
            }
        }
        played_frames
    }
}

fn measure_call(
    condition: &Condition,
    utterances: &[Samples],
    agent_speech: &[f32],
    rng: &mut SmallRng,
    totals: &mut Totals,
) {
    let sample_count = (EXCHANGE_COUNT + 1) * EXCHANGE_FRAMES * FRAME_BYTES;
    let mut line: Samples = (0..sample_count)
        .map(|_| rng.random_range(-20.0..20.0))
        .collect();
    let mut add_samples = |frame: usize, samples: &mut dyn Iterator<Item = f32>| {
        line[frame * FRAME_BYTES..]
            .iter_mut()
            .zip(samples)
            .for_each(|(sum, sample)| *sum += sample);
    };
    if let Some(noise) = condition.noises.choose(rng) {
        add_samples(
            0,
            &mut scale_samples(noise, condition.caller_dbfs - 10.0)
                .cycle()
                .skip(rng.random_range(0..noise.len())),
        );
    }
    let (mut spoken_ranges, mut end) = (Vec::new(), 0);
    for index in 0..=EXCHANGE_COUNT {
        let samples = utterances.choose(rng).expect("main checks for utterances");
        let start = if index < EXCHANGE_COUNT {
            220 + index * EXCHANGE_FRAMES
        } else {
            end + 90
        };
        end = start + samples.len() / FRAME_BYTES;
        add_samples(start, &mut scale_samples(samples, condition.caller_dbfs));
        spoken_ranges.push(start as u32..end as u32);
    }
    let agent_audio: Vec<u8> = scale_samples(agent_speech, AGENT_DBFS)
        .map(|sample| encode_ulaw(sample as i16))
        .collect();
    let mut context = Context {
        now: Timestamp::from_millis(100_000),
        ..Default::default()
    };
    let greeting = Prompt {
        text: "greeting".into(),
        word_frame_counts: vec![AGENT_FRAMES as u32],
        audio: agent_audio.as_chunks().0.into(),
    };
    context.prompts.set_prompt(PromptKind::Greeting, greeting);
    let call = Call::open(CallId::default(), 1, String::new(), &mut context);
    let mut simulation = Simulation {
        call,
        context,
        agent_audio,
        spoken_ranges,
        detected_ranges: Vec::new(),
        stream_start: (RequestId(0), 0),
    };
    // A direct path 100 to 300 ms late, and three reflections. The squares of the gains sum to 1.
    let delay = rng.random_range(800..2_400);
    let echo_taps = [(0, 0.85), (37, -0.43), (151, 0.27), (397, 0.14)]
        .map(|(lag, gain)| (delay + lag, gain * condition.echo_gain));
    let played_frames = simulation.run_call(
        &mut line,
        &echo_taps[..4 * usize::from(condition.echo_gain > 0.0)],
    );

    let bursts: Vec<&[u32]> = played_frames
        .chunk_by(|previous, next| next - previous <= 3)
        .collect();
    for burst in bursts.iter().filter(|burst| burst.len() >= AGENT_FRAMES) {
        let is_greeting = burst[0] < 10;
        totals.unbroken_greeting_count += u32::from(is_greeting);
        let replies =
            simulation.spoken_ranges[0].start..simulation.spoken_ranges[EXCHANGE_COUNT - 1].start;
        totals.unbroken_reply_count += u32::from(replies.contains(&burst[0]));
    }
    for spoken in &simulation.spoken_ranges {
        let overlaps = |range: &&Range<u32>| range.start < spoken.end && spoken.start < range.end;
        match simulation
            .detected_ranges
            .iter()
            .filter(overlaps)
            .collect::<Vec<_>>()[..]
        {
            [] => totals.missed_utterance_count += 1,
            [range] => {
                totals.whole_utterance_count += u32::from(
                    range
                        .start
                        .abs_diff(spoken.start)
                        .max(range.end.abs_diff(spoken.end))
                        <= TOLERANCE_FRAMES,
                )
            }
            _ => {}
        }
    }
    let barge_in = simulation.spoken_ranges[EXCHANGE_COUNT].start;
    let interrupted = bursts.iter().find(|burst| burst.contains(&barge_in));
    totals
        .barge_in_frame_counts
        .extend(interrupted.map(|burst| burst[burst.len() - 1] + 1 - barge_in));
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut rng = SmallRng::seed_from_u64(arguments.seed);
    let utterances: Vec<_> = read_recordings(&arguments.caller_directory)?
        .into_iter()
        .filter_map(trim_utterance)
        .collect();
    let mut agent_recordings = read_recordings(&arguments.agent_directory)?;
    agent_recordings.retain(|samples| samples.len() >= AGENT_FRAMES * FRAME_BYTES);
    anyhow::ensure!(
        !utterances.is_empty(),
        "caller_directory has no single utterance"
    );
    anyhow::ensure!(
        !agent_recordings.is_empty(),
        "agent_directory has no recording of 3 s"
    );
    let white_noise = (0..80_000)
        .map(|_| rng.random_range(-1.0..1.0) + rng.random_range(-1.0..1.0))
        .collect();
    let create_condition = |name: &str, caller_dbfs, noises, echo_gain| Condition {
        name: name.into(),
        caller_dbfs,
        noises,
        echo_gain,
    };
    let mut conditions = vec![
        create_condition("clean", -26.0, Vec::new(), 0.0),
        create_condition("speech at -42 dBFS", -42.0, Vec::new(), 0.0),
        create_condition("echo 10 dB down", -26.0, Vec::new(), 0.316),
        create_condition("white noise", -26.0, vec![white_noise], 0.0),
    ];
    for directory in &arguments.noise_directories {
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        conditions.push(create_condition(
            &name,
            -26.0,
            read_recordings(directory)?,
            0.0,
        ));
    }
    println!(
        "condition,unbroken_greeting_percent,unbroken_reply_percent,whole_utterance_percent,missed_utterance_percent,barge_in_p50_ms,barge_in_p90_ms"
    );
    for condition in &conditions {
        let mut totals = Totals::default();
        for _ in 0..arguments.calls {
            let agent_speech = &agent_recordings.choose(&mut rng).expect("checked above")
                [..AGENT_FRAMES * FRAME_BYTES];
            measure_call(condition, &utterances, agent_speech, &mut rng, &mut totals);
        }
        let [greetings, replies, whole, missed] = [
            (totals.unbroken_greeting_count, 1),
            (totals.unbroken_reply_count, EXCHANGE_COUNT - 1),
            (totals.whole_utterance_count, EXCHANGE_COUNT + 1),
            (totals.missed_utterance_count, EXCHANGE_COUNT + 1),
        ]
        .map(|(count, count_per_call)| {
            100.0 * f64::from(count) / (arguments.calls as usize * count_per_call) as f64
        });
        let delays = &mut totals.barge_in_frame_counts;
        delays.sort();
        let [p50, p90] = [5, 9].map(|tenths| {
            delays
                .get(delays.len() * tenths / 10)
                .map_or(0, |count| count * 20)
        });
        println!(
            "{},{greetings:.1},{replies:.1},{whole:.1},{missed:.1},{p50},{p90}",
            condition.name
        );
    }
    Ok(())
}
