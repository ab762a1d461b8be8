//! Simultaneous spoken claims calls over SIP. `docs/real-models.md` has the method and the results.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kiln_bench::script::ScriptListener;
use kiln_bench::spoken::{
    Caller, SPEECH_AMPLITUDE, Speech, TurnKind, normalize_audio, play_spoken_call,
};
use kiln_bench::target::TransportKind;
use kiln_bench::timeline::{CallEvent, EndReason};
use kiln_claims::api::{Claim, LedgerEntry, LedgerEvent};
use kiln_cluster::{Cluster, LocalCluster, LocalOptions, ModelKind, Override};
use kiln_protocol::{CallId, Timestamp, ZONE_COUNT};
use kiln_speech::{ModelStore, Synthesizer, Voice};
use rand::prelude::*;

const LOSSES: &[&str] = &[
    "A pipe burst and flooded my kitchen.",
    "Someone broke into my house and stole my laptop.",
    "A tree fell on the roof during the storm last night.",
    "There was a fire in the garage, and the door is badly damaged.",
];
const REQUESTS: &[&str] = &[
    "Can I get a payout today?",
    "I would like to settle the claim.",
    "Please pay the claim now.",
];
const APPROVALS: &[&str] = &["Yes, I approve.", "Yes, please.", "Yes, go ahead."];
const REFUSALS: &[&str] = &[
    "No, I do not approve.",
    "No, thank you.",
    "No.",
    "I don't approve.",
];
const GOODBYES: &[&str] = &["Thank you, goodbye.", "No, that's all, thanks."];
const CONFIRMATIONS: &[&str] = &["Yes, that's right.", "That is correct."];
const DENIALS: &[&str] = &["No, that's not right.", "No, it isn't."];
const CORRECTION: &str = "Sorry, my policy number is";
/// Each voice and the scale of its phoneme lengths.
const VOICES: [(Voice, f32); 3] = [
    (Voice::CALLERS[0], 0.9),
    (Voice::CALLERS[0], 1.15),
    (Voice::CALLERS[1], 1.0),
];
/// One caller in this many refuses the offer.
const REFUSAL_INTERVAL: u32 = 6;
/// Different recordings of each kind of turn with the number.
const DICTATION_COUNT: usize = 4;
const RAMP_DURATION: Duration = Duration::from_secs(8);
/// From the end of the ramp. No call ends this early.
const CPU_WINDOW: Duration = Duration::from_secs(35);

#[derive(Parser)]
struct Arguments {
    /// The Free Spoken Digit Dataset's recordings, named DIGIT_SPEAKER_INDEX.wav
    #[arg(long, value_name = "DIRECTORY")]
    digits: PathBuf,
    /// 8 kHz WAV files. Each caller gets one at 10 dB SNR
    #[arg(long, value_name = "FILE", num_args = 1..)]
    noise: Vec<PathBuf>,
    /// Return the agent's speech 15 dB down
    #[arg(long)]
    echo: bool,
    /// The number of simultaneous calls
    #[arg(long, default_value_t = 24)]
    calls: u32,
    /// Seeds the callers [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Change a setting of the cluster
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    overrides: Vec<Override>,
    /// Save each call's recording, events and transcript here
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Passed by `cargo bench`
    #[arg(long = "bench", hide = true)]
    _is_bench: bool,
}

fn get_program_path() -> PathBuf {
    std::env::var_os("KILN_BIN")
        .unwrap_or_else(|| env!("CARGO_BIN_EXE_kiln").into())
        .into()
}

fn read_mono(path: &Path) -> Result<Vec<u8>> {
    Ok(kiln_audio::wav::read_wav(path)?.swap_remove(0))
}

/// Returns the digit, the speaker and the path of each recording.
fn list_digit_recordings(directory: &Path) -> Result<Vec<(char, String, PathBuf)>> {
    let parse_name = |path: PathBuf| {
        let mut parts = path.file_name()?.to_str()?.split('_');
        Some((
            parts.next()?.parse().ok()?,
            parts.next()?.to_owned(),
            path.clone(),
        ))
    };
    let entries = std::fs::read_dir(directory)
        .with_context(|| format!("--digits {}", directory.display()))?;
    let mut recordings: Vec<_> = entries
        .filter_map(|entry| parse_name(entry.ok()?.path()))
        .collect();
    recordings.sort();
    Ok(recordings)
}

/// Appends `number` in groups of three, three and four digits.
fn append_number(
    speech: &mut Speech,
    number: &str,
    recordings: &[(char, String, PathBuf)],
    rng: &mut StdRng,
) -> Result<()> {
    for (index, digit) in number.char_indices() {
        let candidates = recordings.iter().filter(|(other, ..)| *other == digit);
        let (.., path) = candidates
            .choose(rng)
            .with_context(|| format!("a speaker has no recording of {digit}"))?;
        let pause_ms = rng.random_range(if [0, 3, 6].contains(&index) {
            200..700
        } else {
            20..100
        });
        speech.append_speech(
            pause_ms,
            &Speech::new(&digit.to_string(), &read_mono(path)?),
        );
    }
    Ok(())
}

fn synthesize_sentences(
    store: &ModelStore,
    (voice, length_scale): (Voice, f32),
) -> Result<HashMap<&'static str, Speech>> {
    let mut synthesizer = Synthesizer::load(store, voice)?;
    synthesizer.length_scale = length_scale;
    let texts = [
        CONFIRMATIONS,
        DENIALS,
        LOSSES,
        REQUESTS,
        APPROVALS,
        REFUSALS,
        GOODBYES,
        &[CORRECTION],
    ]
    .concat();
    let sentences = run_concurrently(texts.len() as u32, |index| {
        let text = texts[index as usize];
        Ok((text, Speech::new(text, &synthesizer.synthesize_text(text)?)))
    })?;
    Ok(HashMap::from_iter(sentences))
}

fn build_caller(
    arguments: &Arguments,
    voices: &[HashMap<&str, Speech>],
    index: u32,
    seed: u64,
) -> Result<Caller> {
    let rng = &mut StdRng::seed_from_u64(seed.rotate_left(16) ^ u64::from(index));
    let mut caller = Caller {
        caller_number: format!("+1555020{index:04}"),
        zone: index % ZONE_COUNT,
        // The stand-in claims system refuses numbers that start with 00 or 99.
        policy_number: rng
            .random_range(1_000_000_000..9_900_000_000_u64)
            .to_string(),
        refuses: index % REFUSAL_INTERVAL == REFUSAL_INTERVAL - 1,
        echo_gain: if arguments.echo {
            10_f32.powf(-15.0 / 20.0)
        } else {
            0.0
        },
        ..Caller::default()
    };
    let voice = voices.choose(rng).expect("there are voices");
    let answers = if caller.refuses { REFUSALS } else { APPROVALS };
    for (kind, texts) in [
        (TurnKind::Confirmation, CONFIRMATIONS),
        (TurnKind::Denial, DENIALS),
        (TurnKind::Loss, LOSSES),
        (TurnKind::Request, REQUESTS),
        (TurnKind::Answer, answers),
        (TurnKind::Goodbye, GOODBYES),
    ] {
        for text in texts.choose_multiple(rng, 2) {
            caller.turns.push((kind, voice[text].clone()));
        }
    }
    caller.turns.shuffle(rng);
    let mut recordings = list_digit_recordings(&arguments.digits)?;
    let speaker = recordings
        .choose(rng)
        .context("--digits has no recordings")?
        .1
        .clone();
    recordings.retain(|(_, other, _)| *other == speaker);
    for (kind, prefix) in [
        (TurnKind::Number, Speech::default()),
        (TurnKind::Correction, voice[CORRECTION].clone()),
    ] {
        for mut speech in vec![prefix; DICTATION_COUNT] {
            append_number(&mut speech, &caller.policy_number, &recordings, rng)?;
            caller.turns.push((kind, speech));
        }
    }
    if let Some(path) = arguments.noise.choose(rng) {
        caller.noise = normalize_audio(
            &read_mono(path)?,
            SPEECH_AMPLITUDE * 10_f32.powf(-10.0 / 20.0),
        );
    }
    Ok(caller)
}

struct Turn {
    /// Voice-to-voice. It is infinite if the turn was cut off or got no reply.
    latency_ms: f64,
    has_digits: bool,
}

#[derive(Default)]
struct Outcome {
    call_id: CallId,
    events: String,
    turns: Vec<Turn>,
    cut_off_count: usize,
    /// The policy of each payment.
    paid_policies: Vec<String>,
}

impl ScriptListener for Outcome {
    fn handle_answer(&mut self, call_id: CallId, _start: Timestamp) {
        self.call_id = call_id;
    }

    fn handle_event(&mut self, time: Duration, event: &CallEvent) {
        self.events += &format!("{:6.2} s  {event}\n", time.as_secs_f64());
        self.cut_off_count += usize::from(matches!(event, CallEvent::CutOff));
        match (event, self.turns.last_mut()) {
            (CallEvent::TurnStarted(text), _) => self.turns.push(Turn {
                latency_ms: f64::INFINITY,
                has_digits: text.contains(char::is_numeric),
            }),
            (CallEvent::ReplyStarted(delay), Some(turn)) => {
                turn.latency_ms = delay.as_secs_f64() * 1e3
            }
            // The limit on the call's duration can fall inside a turn.
            (CallEvent::Ended(EndReason::HungUp), _) => {
                _ = self.turns.pop_if(|turn| turn.latency_ms.is_infinite())
            }
            _ => {}
        }
    }
}

fn find_offer_policy(ledger: &[LedgerEntry], offer_id: &str) -> Option<String> {
    ledger.iter().find_map(|entry| {
        let LedgerEvent::Applied(response) = &entry.event else {
            return None;
        };
        let claim: Claim = serde_json::from_str(&response.body).ok()?;
        (claim.offer?.offer_id == offer_id).then_some(claim.policy_number)
    })
}

fn play_call(
    cluster: &Cluster,
    caller: &Caller,
    output_directory: Option<&Path>,
) -> Result<Outcome> {
    let mut outcome = Outcome::default();
    let call = play_spoken_call(cluster, TransportKind::Sip, caller.clone(), &mut outcome)?;
    let payments = call.ledger.iter().filter_map(LedgerEntry::parse_payment);
    outcome.paid_policies = payments
        .map(|payment| find_offer_policy(&call.ledger, &payment.offer_id).unwrap_or_default())
        .collect();
    if let Some(directory) = output_directory {
        let path = directory.join(&caller.caller_number);
        kiln_audio::wav::write_wav(
            &path.with_extension("wav"),
            &call.channels.each_ref().map(Vec::as_slice),
        )?;
        let mut command = std::process::Command::new(get_program_path());
        command
            .args(["calls", "show", &outcome.call_id.to_string(), "--config"])
            .arg(&cluster.config.path);
        std::fs::write(
            path.with_extension("txt"),
            [outcome.events.as_bytes(), &command.output()?.stdout].concat(),
        )?;
    }
    Ok(outcome)
}

fn read_cluster_cpu_seconds(cluster: &Cluster) -> Result<f64> {
    let mut total = 0.0;
    for node in &cluster.nodes {
        let pid = std::fs::read_to_string(
            cluster
                .config
                .get_data_path(&format!("run/{}.pid", node.name)),
        )?;
        total += kiln_cluster::read_cpu_seconds(pid.trim().parse()?);
    }
    Ok(total)
}

fn print_latencies<'a>(name: &str, turns: impl Iterator<Item = &'a Turn>) {
    let mut latencies_ms = Vec::from_iter(turns.map(|turn| turn.latency_ms));
    latencies_ms.sort_by(f64::total_cmp);
    let count = latencies_ms.len();
    let [p50, p90] = [50, 90].map(|percent| {
        latencies_ms[..(count * percent).div_ceil(100)]
            .last()
            .unwrap_or(&f64::NAN)
    });
    let timely_count = latencies_ms.partition_point(|latency_ms| *latency_ms <= 700.0);
    println!("{name:<27}p50 {p50:.0} ms, p90 {p90:.0} ms, {timely_count} of {count} within 700 ms");
}

fn print_report(callers: &[Caller], outcomes: &[Outcome], core_count: f64) -> Result<()> {
    let turns = outcomes.iter().flat_map(|outcome| &outcome.turns);
    print_latencies("all turns", turns.clone());
    print_latencies(
        "turns without digits",
        turns.filter(|turn| !turn.has_digits),
    );
    let count_calls = |predicate: fn(&Caller, &[String]) -> bool| {
        std::iter::zip(callers, outcomes)
            .filter(|(caller, outcome)| predicate(caller, &outcome.paid_policies))
            .count()
    };
    let paid_count = count_calls(|caller, policies| {
        !caller.refuses && policies == [caller.policy_number.as_str()]
    });
    let wrong_count = count_calls(|caller, policies| {
        !policies.is_empty() && policies != [caller.policy_number.as_str()]
    });
    let refusal_count = count_calls(|caller, _| caller.refuses);
    let paid_refusal_count = count_calls(|caller, policies| caller.refuses && !policies.is_empty());
    println!(
        "cut-offs                   {}",
        outcomes
            .iter()
            .map(|outcome| outcome.cut_off_count)
            .sum::<usize>()
    );
    println!(
        "paid on the spoken policy  {paid_count} of {}",
        callers.len() - refusal_count
    );
    println!("paid wrongly or twice      {wrong_count}");
    println!("refusals paid              {paid_refusal_count} of {refusal_count}");
    println!(
        "cores used                 {core_count:.2}, or {:.1} calls a core",
        callers.len() as f64 / core_count
    );
    ensure!(
        wrong_count + paid_refusal_count == 0,
        "the ledger has a wrong payout"
    );
    Ok(())
}

/// Runs `operation` for each index below `count`, all at once.
fn run_concurrently<T: Send>(
    count: u32,
    operation: impl Fn(u32) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let operation = &operation;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count)
            .map(|index| scope.spawn(move || operation(index)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("no thread panics"))
            .collect()
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let seed = arguments.seed.unwrap_or_else(rand::random);
    println!("seed                       {seed}");
    arguments
        .output_directory
        .as_ref()
        .map(std::fs::create_dir_all)
        .transpose()?;
    let store = ModelStore::new(None)?;
    store.fetch_cluster_models()?;
    let voices = run_concurrently(VOICES.len() as u32, |index| {
        synthesize_sentences(&store, VOICES[index as usize])
    })?;
    let callers = run_concurrently(arguments.calls, |index| {
        build_caller(&arguments, &voices, index, seed)
    })?;
    let local_cluster = LocalCluster::start(&LocalOptions {
        calls: arguments.calls,
        models: Some(ModelKind::Speech),
        seed: Some(seed),
        has_gateways: true,
        // The calls start together, so they also reach the claims system together.
        claims_server: toml::Table::from_iter([("max_in_flight".into(), arguments.calls.into())]),
        overrides: arguments.overrides.clone(),
        program: Some(get_program_path()),
        ..LocalOptions::default()
    })?;
    let cluster = &local_cluster.cluster;
    std::thread::scope(|scope| {
        let sampler = scope.spawn(|| {
            std::thread::sleep(RAMP_DURATION);
            let (start, start_cpu_seconds) = (Instant::now(), read_cluster_cpu_seconds(cluster)?);
            std::thread::sleep(CPU_WINDOW);
            anyhow::Ok(
                (read_cluster_cpu_seconds(cluster)? - start_cpu_seconds)
                    / start.elapsed().as_secs_f64(),
            )
        });
        let outcomes = run_concurrently(arguments.calls, |index| {
            std::thread::sleep(RAMP_DURATION * index / arguments.calls);
            play_call(
                cluster,
                &callers[index as usize],
                arguments.output_directory.as_deref(),
            )
        })?;
        print_report(
            &callers,
            &outcomes,
            sampler.join().expect("the sampler does not panic")?,
        )
    })
}
