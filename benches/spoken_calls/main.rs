//! Simultaneous spoken claims calls. `docs/performance.md` has the results.
//!
//! The callers dial over SIP within 8 s of each other. Each dictates a random policy number in one person's recordings from
//! [AudioMNIST](https://github.com/soerenab/AudioMNIST), and says the rest in a Piper voice at that person's pitch, with the pauses of `peak.toml`'s typical caller inside free sentences.
//! They correct a wrong read-back, press keys when invited, and hang up after 130 s. One in six refuses the offer. They time the agent by its audio, and take its words from the log.
//! A turn is cut off if the agent starts anywhere inside it, and then counts as infinitely late. The *answer* is the first word after any "One moment".
//! The noises are engines, trains, wind, rain, waves, water and appliances from [ESC-50](https://github.com/karolpiczak/ESC-50).
//!
//! Pipecat got the same callers over Twilio's protocol. It ran the same Moonshine and Piper files on ONNX Runtime, in one process a core, with its default Silero and Smart Turn, and without a bias for digits.
//! Its dialogue was the claims agent through `kiln chat`, so it had no log, no delay of the claims system, and no check that the terms were heard or that a noise was not an objection.

mod corpus;
mod platform;
mod report;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use kiln_bench::script::ScriptListener;
use kiln_bench::spoken::Caller;
use kiln_bench::timeline::CallEvent;
use kiln_cluster::Override;
use kiln_protocol::{CallId, Timestamp};

use self::corpus::Corpus;
use self::platform::Platform;
use self::report::{Outcome, print_report};

const RAMP_DURATION: Duration = Duration::from_secs(8);
/// From the end of the ramp. No call ends this early.
const CPU_WINDOW: Duration = Duration::from_secs(35);
/// A platform that uses fewer cores than this has prepared its phrases.
const MAX_IDLE_CORES: f64 = 0.5;
const MAX_WARM_UP_SECONDS: u32 = 120;
const ECHO_LOSS_DB: f32 = 15.0;

#[derive(Parser)]
struct Arguments {
    /// A corpus that prepare_spoken_corpus.py has written
    #[arg(long, value_name = "DIRECTORY")]
    corpus: PathBuf,
    /// Give each caller one of the corpus's noises, at this signal-to-noise ratio
    #[arg(long, value_name = "DB")]
    snr: Option<f32>,
    /// Return the agent's speech 15 dB down
    #[arg(long)]
    echo: bool,
    /// Delete the stored phrases, and dial while the tts workers prepare them again
    #[arg(long)]
    cold: bool,
    /// The number of simultaneous calls
    #[arg(long, default_value_t = 24)]
    calls: u32,
    /// One run for each of these seeds of the callers
    #[arg(long, num_args = 1.., default_values_t = [u64::from(rand::random::<u32>())])]
    seeds: Vec<u64>,
    /// Measure Pipecat instead, with this interpreter
    #[arg(long, value_name = "PYTHON")]
    pipecat: Option<PathBuf>,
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

struct EventLog(String);

impl ScriptListener for EventLog {
    fn handle_answer(&mut self, _call_id: CallId, _start: Timestamp) {}

    fn handle_event(&mut self, time: Duration, event: &CallEvent) {
        self.0 += &format!("{:6.2} s  {event}\n", time.as_secs_f64());
    }
}

fn measure_busy_cores(platform: &Platform, duration: Duration) -> Result<f64> {
    let (start, start_cpu_seconds) = (Instant::now(), platform.read_cpu_seconds()?);
    std::thread::sleep(duration);
    Ok((platform.read_cpu_seconds()? - start_cpu_seconds) / start.elapsed().as_secs_f64())
}

fn play_call(
    arguments: &Arguments,
    platform: &Platform,
    seed: u64,
    index: usize,
    mut caller: Caller,
) -> Result<Outcome> {
    std::thread::sleep(RAMP_DURATION * index as u32 / arguments.calls);
    caller.echo_gain = f32::from(arguments.echo) * 10_f32.powf(-ECHO_LOSS_DB / 20.0);
    let mut events = EventLog(String::new());
    let (call, paid_policies) = platform.play_call(index, caller.clone(), &mut events)?;
    if let Some(directory) = &arguments.output_directory {
        std::fs::create_dir_all(directory)?;
        let path = directory.join(format!("{seed}-{index}"));
        let channels = call.channels.each_ref().map(Vec::as_slice);
        kiln_audio::wav::write_wav(&path.with_extension("wav"), &channels)?;
        let text = [events.0.into_bytes(), platform.describe_call(call.call_id)?].concat();
        std::fs::write(path.with_extension("txt"), text)?;
    }
    Ok(Outcome {
        caller,
        turns: call.turns,
        paid_policies,
    })
}

/// Returns the calls' outcomes and the mean number of busy cores.
fn run_calls(arguments: &Arguments, corpus: &Corpus, seed: u64) -> Result<(Vec<Outcome>, f64)> {
    let callers = corpus.build_callers(arguments.calls, seed, arguments.snr)?;
    let platform = &match &arguments.pipecat {
        Some(python_path) => Platform::start_pipecat(python_path)?,
        None => Platform::start_kiln(arguments.calls, seed, &arguments.overrides)?,
    };
    for _ in 0..MAX_WARM_UP_SECONDS {
        if arguments.cold || measure_busy_cores(platform, Duration::from_secs(1))? < MAX_IDLE_CORES
        {
            break;
        }
    }
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(callers.into_iter().enumerate().map(|(index, caller)| {
            scope.spawn(move || play_call(arguments, platform, seed, index, caller))
        }));
        std::thread::sleep(RAMP_DURATION);
        let core_count = measure_busy_cores(platform, CPU_WINDOW)?;
        let outcomes = (threads.into_iter()).map(|thread| thread.join().expect("no call panics"));
        Ok((outcomes.collect::<Result<_>>()?, core_count))
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let corpus = Corpus::load(&arguments.corpus)?;
    let store = kiln_speech::ModelStore::new(None)?;
    store.fetch_cluster_models()?;
    let (mut all_outcomes, mut total_core_count) = (Vec::new(), 0.0);
    for seed in &arguments.seeds {
        if arguments.cold && store.get_phrase_directory().exists() {
            std::fs::remove_dir_all(store.get_phrase_directory())?;
        }
        let (outcomes, core_count) = run_calls(&arguments, &corpus, *seed)?;
        println!("Seed {seed}");
        print_report(&outcomes, core_count);
        all_outcomes.extend(outcomes);
        total_core_count += core_count;
    }
    if arguments.seeds.len() > 1 {
        println!("All seeds");
        print_report(&all_outcomes, total_core_count);
    }
    ensure!(
        !all_outcomes.iter().any(Outcome::is_paid_wrongly),
        "a payout is wrong"
    );
    Ok(())
}
