//! `kiln call`: places one scripted call on a running cluster.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use kiln_bench::script::{LiveTranscript, Script, play_script};
use kiln_bench::target::{TransportKind, check_running, find_endpoints, open_log_reader};
use kiln_bench::{FinishedCall, Shard};
use kiln_cluster::Cluster;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A script file, or `kiara` for the built-in script
    script: PathBuf,
    #[command(flatten)]
    options: CallOptions,
    /// Also shows the platform's side: speculation, epochs, commits and actions
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    config: super::ConfigArgument,
}

/// The options that `kiln call` and `kiln demo` share.
#[derive(clap::Args)]
pub(super) struct CallOptions {
    /// Saves the call as a WAV file, with the caller on the left channel and the agent on the right
    #[arg(long, value_name = "FILE")]
    pub(super) record: Option<PathBuf>,
    /// The protocol that the caller uses
    #[arg(long, value_enum, default_value_t)]
    pub(super) transport: TransportKind,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let script = Script::load(&arguments.script)?;
    let cluster = arguments.config.load_cluster()?;
    check_running(&cluster)?;
    let call = place_call(&cluster, &script, &arguments.options, arguments.trace)?;
    Ok(if call.end_reason.is_platform_failure() {
        ExitCode::FAILURE
    } else {
        ExitCode::SUCCESS
    })
}

/// Plays `script` with a live transcript on standard output.
pub(super) fn place_call(
    cluster: &Cluster,
    script: &Script,
    options: &CallOptions,
    shows_trace: bool,
) -> Result<FinishedCall> {
    options
        .record
        .as_deref()
        .map(super::bench::check_writable)
        .transpose()?;
    let mut transcript = LiveTranscript::new(
        &script.caller_name,
        shows_trace.then(|| open_log_reader(cluster)).transpose()?,
    );
    let mut transport = find_endpoints(cluster, options.transport, Shard::ALL)?.connect()?;
    let played = play_script(script, transport.as_mut(), &mut transcript);
    transcript.finish();
    let played = played?;
    if let Some(path) = &options.record {
        kiln_audio::wav::write_wav(path, &played.channels.each_ref().map(Vec::as_slice))?;
    }
    Ok(played.call)
}
