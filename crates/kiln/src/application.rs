//! The agent that a binary is built with.

use anyhow::{Context, Result};
use kiln_agent::{AnyAgent, ConcurrencyLimit, Dialogue, StreamingAgent, Toolbox};
use kiln_cluster::ClusterConfig;
use kiln_text::{CallerBuilder, TestSystem};
use serde::de::DeserializeOwned;

/// What the cluster file says about an agent's tools.
#[derive(Clone, Debug)]
pub struct ToolBackend {
    /// `claims.url`: the base URL of the external system.
    pub url: String,
    /// `claims.token`: its bearer token.
    pub token: Option<String>,
    /// This worker's share of the system's concurrency limit.
    pub max_in_flight: ConcurrencyLimit,
}

/// An agent as the cluster file configures it.
pub(crate) struct LoadedAgent {
    pub agent: AnyAgent,
    /// The slots at `[claims.interpreter]`, which the workers divide. They limit no step, because the grammar replaces the model.
    pub interpreter_capacity: Option<kiln_endpoint::Capacity>,
}

impl From<AnyAgent> for LoadedAgent {
    fn from(agent: AnyAgent) -> Self {
        Self {
            agent,
            interpreter_capacity: None,
        }
    }
}

type ToolboxBuilder<'a> = dyn Fn(Option<ToolBackend>, &toml::Table) -> Result<Toolbox> + 'a;

/// An agent and its tools. [`Self::run`] makes it the whole `kiln` command.
#[must_use]
pub struct Application<'a> {
    pub(crate) agent: AnyAgent,
    /// Takes `[claims]`, if there is a cluster file, and the agent's own `settings`.
    pub(crate) build_toolbox: Box<ToolboxBuilder<'a>>,
    pub(crate) build_test_system: Option<fn() -> TestSystem>,
    pub(crate) build_caller: Option<CallerBuilder>,
    /// The cluster file's `[claims]` table defines the dialogue.
    has_claims_settings: bool,
    /// The slots at the endpoints of a language-model agent.
    pub(crate) capacity: Option<kiln_endpoint::Capacity>,
}

impl<'a> Application<'a> {
    /// Creates an application without tools from an [`Agent`](kiln_agent::Agent).
    pub fn new(agent: impl Dialogue) -> Self {
        Self::from_agent(AnyAgent::from_synchronous(agent))
    }

    /// Creates an application without tools from a [`StreamingAgent`].
    pub fn from_streaming(agent: impl StreamingAgent) -> Self {
        Self::from_agent(AnyAgent::from_streaming(agent))
    }

    pub(crate) fn from_agent(agent: AnyAgent) -> Self {
        Self {
            agent,
            build_toolbox: Box::new(|_, _| Ok(Toolbox::default())),
            build_test_system: None,
            build_caller: None,
            has_claims_settings: false,
            capacity: None,
        }
    }

    /// Given a cluster file, replaces the agent with the claims agent that its `[claims]` table defines.
    pub fn with_claims_settings(mut self) -> Self {
        self.has_claims_settings = true;
        self
    }

    /// Returns the agent that serves as `[agent.NAME]` of `config`.
    pub(crate) fn load_agent(&self, config: &ClusterConfig, name: &str) -> Result<LoadedAgent> {
        match self.has_claims_settings {
            true => crate::claims_agent::load_claims_agent(config, name),
            false => Ok(self.agent.clone().into()),
        }
    }

    /// Sets the tools. Each `tool` worker calls `build_toolbox` once, with `[agent.NAME.settings]`.
    pub fn with_tools<S: DeserializeOwned>(
        mut self,
        build_toolbox: impl Fn(S) -> Result<Toolbox> + 'a,
    ) -> Self {
        self.build_toolbox = Box::new(move |_, settings| {
            build_toolbox(settings.clone().try_into().context("invalid `settings`")?)
        });
        self
    }

    /// Sets tools that call the system in the cluster file's `[claims]` table.
    pub fn with_backend_tools(
        mut self,
        build_toolbox: impl Fn(ToolBackend) -> Result<Toolbox> + 'a,
    ) -> Self {
        self.build_toolbox = Box::new(move |backend, _| {
            build_toolbox(
                backend
                    .context("the tools need a cluster file's `[claims]` table: pass --config")?,
            )
        });
        self
    }

    /// Makes `chat` and `eval` use a new system from `build_system` instead of the real tools.
    pub fn with_test_system(mut self, build_system: fn() -> TestSystem) -> Self {
        self.build_test_system = Some(build_system);
        self
    }

    /// Gives `eval` a caller who answers the agent's closed questions from a group's `caller` facts.
    pub fn with_caller(mut self, build_caller: CallerBuilder) -> Self {
        self.build_caller = Some(build_caller);
        self
    }
}
