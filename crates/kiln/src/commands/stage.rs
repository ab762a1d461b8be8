//! `kiln stage`: speech servers without a cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use kiln_cluster::ClusterConfig;
use kiln_speech_servers::{CheckOptions, Finding, check_pool};

use crate::nodes::speech_servers::{STAGES, describe_table, list_uses, load_settings};

/// A controller's soft limit on an utterance.
const MAX_AUDIO_S: usize = 20;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Try a configured speech server, and report its latencies and what it lacks
    Check(CheckArguments),
    /// Serve every speech server's protocol with scripted audio, for tests
    #[cfg(feature = "benchmark")]
    Mock(MockArguments),
}

#[derive(clap::Args)]
struct CheckArguments {
    /// The NAME of an `[asr.NAME]` or `[tts.NAME]` table, or `asr.NAME` or `tts.NAME`
    name: String,
    /// An 8 kHz WAV file with one utterance, instead of the built-in English one
    #[arg(long, value_name = "FILE")]
    audio: Option<PathBuf>,
    /// The number of timed requests after the first
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    repeats: u32,
    #[command(flatten)]
    config: super::ConfigArgument,
}

#[cfg(feature = "benchmark")]
#[derive(clap::Args)]
struct MockArguments {
    /// The port on 127.0.0.1; 0 picks a free one
    #[arg(long, default_value_t = 8090)]
    port: u16,
    /// Refuse requests without this key
    #[arg(long, value_name = "KEY")]
    api_key: Option<String>,
    /// The time before the first audio, and before a final transcript
    #[arg(long, default_value_t = 50)]
    latency_ms: u64,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    match arguments.command {
        Command::Check(arguments) => runtime.block_on(check_servers(arguments)),
        #[cfg(feature = "benchmark")]
        Command::Mock(arguments) => runtime.block_on(serve_mock(arguments)),
    }
}

#[cfg(feature = "benchmark")]
async fn serve_mock(arguments: MockArguments) -> Result<ExitCode> {
    use std::time::Duration;
    let listener = tokio::net::TcpListener::bind(("127.0.0.1", arguments.port)).await;
    let listener = listener.with_context(|| format!("cannot listen on port {}", arguments.port))?;
    println!("http://{}", listener.local_addr()?);
    let mock = kiln_speech_mock::Mock::new(kiln_speech_mock::Settings {
        api_key: arguments.api_key,
        latency: Duration::from_millis(arguments.latency_ms),
        // Six times as fast as real time.
        chunk_interval: Duration::from_millis(60),
        repeats_samples: false,
    });
    mock.serve_requests(listener).await?;
    Ok(ExitCode::SUCCESS)
}

async fn check_servers(arguments: CheckArguments) -> Result<ExitCode> {
    let config = ClusterConfig::load_unchecked(arguments.config.find_path()?)?;
    (config.settings.validate_speech_pools()).with_context(|| config.path.display().to_string())?;
    let audio = (arguments.audio.as_deref())
        .map(kiln_audio::wav::read_wav)
        .transpose()?;
    let audio = audio.and_then(|channels| channels.into_iter().next());
    ensure!(
        audio.as_ref().map_or(0, Vec::len) <= MAX_AUDIO_S * kiln_audio::SAMPLE_RATE_HZ as usize,
        "--audio: expected one utterance of at most {MAX_AUDIO_S} s"
    );
    let tables = Vec::from_iter(STAGES.into_iter().flat_map(|stage| {
        let names = config.settings.get_speech_pools(stage).keys();
        names.map(move |name| (stage, name, format!("{}.{name}", stage.name())))
    }));
    let selected = Vec::from_iter(
        tables
            .iter()
            .filter(|(_, name, key)| [*name, key].contains(&&arguments.name)),
    );
    ensure!(
        !selected.is_empty(),
        "{} has no speech server {:?}; it has {:?}",
        config.path.display(),
        arguments.name,
        Vec::from_iter(tables.iter().map(|(_, _, key)| key))
    );
    let mut has_failed = false;
    for (stage, name, key) in selected {
        let settings = load_settings(&config, *stage, name)?;
        ensure!(
            !settings.is_external(),
            "`{key}` is served by your own workers, not by a server"
        );
        for speech in list_uses(&config, *stage, name) {
            let options = CheckOptions {
                speech,
                audio: audio.clone(),
                repeat_count: arguments.repeats,
            };
            let language =
                (options.speech.language.as_deref()).unwrap_or(kiln_protocol::DEFAULT_LANGUAGE);
            let mut print_finding = |finding| {
                has_failed |= matches!(finding, Finding::Failed(_));
                match finding {
                    Finding::Server(server) => println!("{key}: {server}, in {language}"),
                    Finding::Passed(text) => println!("  passed  {text}"),
                    Finding::Lacking(text) => println!("  lacks   {text}"),
                    Finding::Failed(text) => println!("  FAILED  {text}"),
                }
            };
            let result = check_pool(*stage, &settings, &options, &mut print_finding).await;
            result.with_context(|| describe_table(&config, *stage, name))?;
        }
        if !config.settings.list_used_pools(*stage).contains(*name) {
            println!(
                "No agent uses {key}: set `{} = {name:?}` in [agent.default].",
                stage.name()
            );
        }
    }
    Ok(ExitCode::from(u8::from(has_failed)))
}
