//! The `kiln` command as a library, so that another agent gets the same command in a few lines.

mod commands;
mod heap;
mod nodes;
mod process;

use std::num::NonZeroU16;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::{Parser, Subcommand};
use kiln_agent::{Dialogue, Toolbox};

use crate::nodes::NodeArguments;

/// The exit status for bad input or a failed command.
const FAILURE_STATUS: u8 = 2;

/// The external system that an agent's tools call: the `[claims]` section of the cluster file.
#[derive(Clone, Debug)]
pub struct ToolBackend {
    /// The base URL.
    pub url: String,
    /// The bearer token.
    pub token: Option<String>,
    /// This worker's share of the system's concurrency limit.
    pub max_in_flight: NonZeroU16,
}

/// A voice agent platform with speculative replies and a replicated call log.
#[derive(Parser)]
#[command(name = "kiln", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant)]
enum Command {
    /// Play Kiara's claims call on a temporary local cluster
    Demo(commands::demo::Arguments),
    /// Start, stop and inspect a cluster
    Cluster(commands::cluster::Arguments),
    /// Place one scripted call on a running cluster
    Call(commands::call::Arguments),
    /// Convert a script to a WAV file, or decode a recording
    Wav(commands::wav::Arguments),
    /// Search, show, export and erase calls
    Calls(commands::calls::Arguments),
    /// List and resolve parked actions
    Actions(commands::actions::Arguments),
    /// Verify the archive
    Archive(commands::archive::Arguments),
    /// Play a workload, check every promise and report the figures
    Bench(commands::bench::Arguments),
    /// Run the deterministic cluster simulation with random faults
    Simulate(commands::simulate::Arguments),
    /// Run one gateway
    Gateway(NodeArguments),
    /// Run one controller
    Controller(NodeArguments),
    /// Run one log replica
    Log(NodeArguments),
    /// Run one worker
    Worker(nodes::worker::Arguments),
    /// Run the stand-in claims system
    ClaimsServer(NodeArguments),
    /// Run the web console and the admin API
    Console(NodeArguments),
}

/// Parses the command line and runs it with `agent`. Each tool worker calls `build_toolbox` once.
///
/// Call it from `main` before any other thread starts, because it configures the allocator.
pub fn run_with_agent(
    agent: impl Dialogue,
    build_toolbox: impl Fn(ToolBackend) -> Result<Toolbox>,
) -> ExitCode {
    let command = CommandLine::parse().command;
    heap::configure_heap();
    process::set_up_process()
        .and_then(|()| run_command(command, Arc::new(agent), &build_toolbox))
        .unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::from(FAILURE_STATUS)
        })
}

fn run_command(
    command: Command,
    agent: Arc<dyn Dialogue>,
    build_toolbox: &dyn Fn(ToolBackend) -> Result<Toolbox>,
) -> Result<ExitCode> {
    let node_result = match command {
        Command::Demo(arguments) => return commands::demo::run(arguments),
        Command::Cluster(arguments) => return commands::cluster::run(arguments),
        Command::Call(arguments) => return commands::call::run(arguments),
        Command::Wav(arguments) => return commands::wav::run(arguments),
        Command::Archive(arguments) => return commands::archive::run(arguments),
        Command::Calls(arguments) => return commands::calls::run(arguments),
        Command::Actions(arguments) => return commands::actions::run(arguments, build_toolbox),
        Command::Bench(arguments) => return commands::bench::run(arguments),
        Command::Simulate(arguments) => return commands::simulate::run(arguments),
        Command::Gateway(arguments) => {
            nodes::gateway::run(&arguments.load_context("gateway", None)?)
        }
        Command::Controller(arguments) => nodes::controller::run(
            &arguments.load_context("controller", None)?,
            agent.prompts(),
        ),
        Command::Log(arguments) => nodes::log::run(&arguments.load_context("log", None)?),
        Command::Worker(arguments) => nodes::worker::run(&arguments, agent, build_toolbox),
        Command::ClaimsServer(arguments) => {
            nodes::claims_server::run(&arguments.load_context("claims-server", None)?)
        }
        Command::Console(arguments) => {
            nodes::console::run(&arguments.load_context("console", None)?, build_toolbox)
        }
    };
    node_result.map(|()| ExitCode::SUCCESS)
}
