//! `kiln chat` and `kiln eval`: an agent as text, without a cluster.

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use kiln_agent::{AnyAgent, Ending};
use kiln_cluster::ClusterConfig;
use kiln_protocol::DEFAULT_AGENT;
use kiln_text::{Conversation, Event, Suite, Summary, TestSystem, Turn};
use tokio::runtime::Runtime;

use crate::Application;
use crate::nodes::agents;

#[derive(clap::Args)]
struct AgentArguments {
    /// A cluster file, or a part of one. The agent calls the real tools, if the file has hosts, pools or `claims.url`
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The agent's name in that file
    #[arg(long, value_name = "NAME", default_value = DEFAULT_AGENT, requires = "config")]
    agent: String,
    /// Uses the stand-in system in this process instead of that file's real tools
    #[arg(long, requires = "config")]
    stand_in: bool,
}

#[derive(clap::Args)]
pub(crate) struct ChatArguments {
    #[command(flatten)]
    agent: AgentArguments,
    /// The caller's phone number
    #[arg(long, value_name = "NUMBER", default_value = "+15550100142")]
    caller_number: String,
}

#[derive(clap::Args)]
pub(crate) struct EvalArguments {
    /// Files of conversations with their expected outcomes
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    agent: AgentArguments,
}

type SystemBuilder<'a> = Box<dyn Fn() -> Result<TestSystem> + 'a>;

/// Returns whether the file has only settings to add to a cluster file.
fn is_fragment(config: &ClusterConfig) -> bool {
    config.topology.iter_nodes().next().is_none()
        && config.settings.pools.is_empty()
        && config.settings.claims.url.is_none()
}

fn load_config(path: &Path) -> Result<ClusterConfig> {
    let config = ClusterConfig::load_unchecked(path)?;
    if !is_fragment(&config) {
        config.validate()?;
    }
    Ok(config)
}

impl AgentArguments {
    fn load_agent<'a>(
        &self,
        mut application: Application<'a>,
    ) -> Result<(AnyAgent, SystemBuilder<'a>)> {
        let config = self.config.as_deref().map(load_config).transpose()?;
        let (name, mut agent) = (self.agent.clone(), application.agent.clone());
        if let Some(config) = &config {
            agents::ensure_agent_exists(config, &name)?;
            application = agents::load_language_model(config, &name)?.unwrap_or(application);
            agent = application.load_agent(config, &name)?.agent;
        }
        let has_stand_in = application.build_test_system.is_some();
        ensure!(
            has_stand_in || !self.stand_in,
            "--stand-in: the agent `{name}` has no stand-in system"
        );
        let config =
            config.filter(|config| !(self.stand_in || (has_stand_in && is_fragment(config))));
        Ok((
            agent,
            Box::new(move || match (&config, application.build_test_system) {
                (Some(config), _) => Ok(agents::build_toolbox(config, &name, &application)?.into()),
                (None, Some(build_system)) => Ok(build_system()),
                (None, None) => Ok((application.build_toolbox)(None, &toml::Table::new())?.into()),
            }),
        ))
    }
}

pub(crate) fn run_chat(arguments: ChatArguments, application: Application) -> Result<ExitCode> {
    let (agent, build_system) = arguments.agent.load_agent(application)?;
    let (runtime, is_interactive) = (Runtime::new()?, std::io::stdin().is_terminal());
    let mut conversation =
        Conversation::start(agent, build_system()?.toolbox, &arguments.caller_number);
    let print_events = |conversation: &mut Conversation| {
        for event in conversation.events.drain(..) {
            if !(is_interactive && matches!(event, Event::Caller(_))) {
                println!("{event}");
            }
        }
    };
    let mut lines = std::io::stdin().lines();
    while conversation.get_ending() == Ending::Continue {
        print_events(&mut conversation);
        let is_typed_in_hold = is_interactive && conversation.is_in_hold();
        if is_interactive {
            print!(
                "caller{}: ",
                if is_typed_in_hold {
                    " (in the hold; Enter ends it)"
                } else {
                    ""
                }
            );
            std::io::stdout().flush()?;
        }
        let Some(line) = lines.next().transpose()? else {
            break;
        };
        let turn = match line.trim() {
            "" => Ok(Turn::Silence),
            line if is_typed_in_hold => line.parse().map(|turn| Turn::InHold(Box::new(turn))),
            line => line.parse(),
        };
        match turn.and_then(|turn| runtime.block_on(conversation.play_turn(&turn))) {
            Err(error) if is_interactive => eprintln!("error: {error:#}"),
            result => result?,
        }
        if is_interactive {
            runtime.block_on(conversation.finish_held_turn())?;
        }
    }
    runtime.block_on(conversation.finish_call())?;
    print_events(&mut conversation);
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn run_eval(arguments: EvalArguments, application: Application) -> Result<ExitCode> {
    let suites = arguments
        .paths
        .iter()
        .map(|path| Suite::load(path))
        .collect::<Result<Vec<_>>>()?;
    let build_caller = application.build_caller;
    let (agent, build_system) = arguments.agent.load_agent(application)?;
    let (runtime, mut summary) = (Runtime::new()?, Summary::default());
    for suite in suites {
        let suite = build_caller.into_iter().fold(suite, Suite::with_caller);
        runtime.block_on(suite.run_conversations(&agent, &build_system, &mut summary))?;
    }
    print!("{summary}");
    Ok(ExitCode::from(u8::from(!summary.failures.is_empty())))
}
