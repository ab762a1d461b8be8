//! The `kiln` command as a library, so that another agent gets the same command in a few lines.

mod application;
mod claims_agent;
mod commands;
mod heap;
mod huge_text;
mod nodes;
mod process;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use kiln_agent::{Dialogue, Toolbox};

pub use crate::application::{Application, ToolBackend};
use crate::nodes::NodeArguments;

/// The exit status for bad input or a failed command.
const FAILURE_STATUS: u8 = 2;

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
    #[cfg(feature = "benchmark")]
    Demo(commands::demo::Arguments),
    /// Start, stop and inspect a cluster
    Cluster(commands::cluster::Arguments),
    /// Place one scripted call on a running cluster
    #[cfg(feature = "benchmark")]
    Call(commands::call::Arguments),
    /// Talk to an agent as text, without a cluster
    Chat(commands::text::ChatArguments),
    /// Play text conversations and compare their outcomes with the expected ones
    Eval(commands::text::EvalArguments),
    /// Convert a script to a WAV file, or decode a recording
    #[cfg(feature = "benchmark")]
    Wav(commands::wav::Arguments),
    /// Download and try the speech models
    Speech(commands::speech::Arguments),
    /// Try a speech server, or serve a mock of one
    Stage(commands::stage::Arguments),
    /// Search, show, export and erase calls
    Calls(commands::calls::Arguments),
    /// List and cancel the callbacks that callers have asked for
    Callbacks(commands::callbacks::Arguments),
    /// List and resolve parked actions
    Actions(commands::actions::Arguments),
    /// Manage the console's operators, and audit their access to calls
    Operators(commands::operators::Arguments),
    /// Verify the archive
    Archive(commands::archive::Arguments),
    /// Play a workload, check every promise and report the figures
    #[cfg(feature = "benchmark")]
    Bench(commands::bench::Arguments),
    /// Run the deterministic cluster simulation with random faults
    #[cfg(feature = "simulator")]
    Simulate(commands::simulate::Arguments),
    /// Test a claims system against the API's rules
    ClaimsConformance(commands::conformance::Arguments),
    /// Run one gateway
    Gateway(NodeArguments),
    /// Run one controller
    Controller(NodeArguments),
    /// Run one log replica
    Log(NodeArguments),
    /// Run one worker
    Worker(nodes::worker::Arguments),
    /// Serve this binary's agent and its tools under a name, on a running cluster
    ServeAgent(nodes::agents::Arguments),
    /// Run the stand-in claims system
    ClaimsServer(NodeArguments),
    /// Run the web console and the admin API
    Console(NodeArguments),
}

/// Runs the command with `agent`, whose tools call the system in the cluster file's `[claims]` table.
pub fn run_with_agent(
    agent: impl Dialogue,
    build_toolbox: impl Fn(ToolBackend) -> Result<Toolbox>,
) -> ExitCode {
    Application::new(agent)
        .with_backend_tools(build_toolbox)
        .run()
}

impl Application<'_> {
    /// Parses the command line and runs it.
    ///
    /// Call it from `main` before any other thread starts, because it configures the allocator.
    pub fn run(self) -> ExitCode {
        let command = CommandLine::parse().command;
        let drop_result = match command {
            Command::Controller(_)
            | Command::Log(_)
            | Command::Worker(_)
            | Command::ServeAgent(_)
            | Command::ClaimsServer(_)
            | Command::Console(_) => process::drop_gateway_capabilities(),
            _ => Ok(()),
        };
        heap::configure_heap();
        let log_filter = match command {
            // The warnings of simulated nodes would hide the failed seeds.
            #[cfg(feature = "simulator")]
            Command::Simulate(_) => "off",
            _ => "warn,kiln=info",
        };
        drop_result
            .and_then(|()| process::set_up_process(log_filter))
            .and_then(|()| run_command(command, self))
            .unwrap_or_else(|error| {
                eprintln!("error: {error:#}");
                ExitCode::from(FAILURE_STATUS)
            })
    }
}

fn run_command(command: Command, application: Application) -> Result<ExitCode> {
    let node_result = match command {
        #[cfg(feature = "benchmark")]
        Command::Demo(arguments) => return commands::demo::run(arguments),
        Command::Cluster(arguments) => return commands::cluster::run(arguments),
        #[cfg(feature = "benchmark")]
        Command::Call(arguments) => return commands::call::run(arguments),
        Command::Chat(arguments) => return commands::text::run_chat(arguments, application),
        Command::Eval(arguments) => return commands::text::run_eval(arguments, application),
        Command::ClaimsConformance(arguments) => return commands::conformance::run(arguments),
        #[cfg(feature = "benchmark")]
        Command::Wav(arguments) => return commands::wav::run(arguments),
        Command::Speech(arguments) => return commands::speech::run(arguments, &application),
        Command::Stage(arguments) => return commands::stage::run(arguments),
        Command::Archive(arguments) => return commands::archive::run(arguments),
        Command::Operators(arguments) => return commands::operators::run(arguments),
        Command::Calls(arguments) => return commands::calls::run(arguments),
        Command::Callbacks(arguments) => return commands::callbacks::run(arguments),
        Command::Actions(arguments) => return commands::actions::run(arguments),
        #[cfg(feature = "benchmark")]
        Command::Bench(arguments) => {
            process::grow_descriptor_table()?;
            return commands::bench::run(arguments);
        }
        #[cfg(feature = "simulator")]
        Command::Simulate(arguments) => return commands::simulate::run(arguments),
        Command::Gateway(arguments) => {
            process::grow_descriptor_table()?;
            nodes::gateway::run(&arguments.load_context("gateway", None)?)
        }
        Command::Controller(arguments) => {
            let context = arguments.load_context("controller", None)?;
            let loaded = application.load_agent(&context.config, kiln_protocol::DEFAULT_AGENT)?;
            nodes::controller::run(&context, loaded.agent.get_prompts().clone())
        }
        Command::Log(arguments) => nodes::log::run(&arguments.load_context("log", None)?),
        Command::Worker(arguments) => nodes::worker::run(&arguments, &application),
        Command::ServeAgent(arguments) => nodes::agents::run(&arguments, &application),
        Command::ClaimsServer(arguments) => {
            nodes::claims_server::run(&arguments.load_context("claims-server", None)?)
        }
        Command::Console(arguments) => {
            nodes::console::run(&arguments.load_context("console", None)?)
        }
    };
    node_result.map(|()| ExitCode::SUCCESS)
}
