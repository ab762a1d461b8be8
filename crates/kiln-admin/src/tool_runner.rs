//! How an operator's Execute reaches a tool.

use std::time::Duration;

use kiln_agent::Toolbox;
use kiln_cluster::{ClusterConfig, Host, HostState, NodeKind, Port};
use kiln_net::{BlockingConnection, ClusterAccess};
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::node::Service;
use kiln_protocol::worker::{Request, Response, ToolResponse, request, response};

use crate::Error;

/// Exceeds the controller's limit for an attempt.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(40);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Blocks until one attempt at a `tool` request has ended. The default response is an unknown outcome.
pub type ToolAttempt<'a> = Box<dyn FnOnce(Request) -> ToolResponse + 'a>;

/// Reaches the tools.
pub trait ToolRunner: Send + Sync {
    /// Prepares one attempt, and sends nothing. Fails if no request could reach a tool of `agent`.
    fn connect(&self, agent: &AgentId) -> Result<ToolAttempt<'_>, Error>;
}

/// Runs each request on the `tool` workers of its agent, whatever language they are written in.
pub struct ClusterTools {
    config: ClusterConfig,
    access: ClusterAccess,
}

impl ClusterTools {
    /// Uses the controllers of `config`.
    pub fn new(config: &ClusterConfig, access: ClusterAccess) -> Self {
        Self {
            config: config.clone(),
            access,
        }
    }

    /// Hosts that are up come first, because each silent controller delays every request by [`STATUS_TIMEOUT`].
    fn list_controller_addresses(&self) -> Vec<String> {
        let refreshed = self.config.to_refreshed();
        let topology = &refreshed.as_ref().unwrap_or(&self.config).topology;
        let controllers = topology.iter_selected_nodes(|kind| kind == NodeKind::Controller);
        let mut controllers = Vec::from_iter(controllers);
        controllers.sort_by_cached_key(|node| {
            topology.find_host(&node.host).and_then(Host::get_state) != Some(HostState::Up)
        });
        Vec::from_iter(controllers.iter().map(|node| node.get_address(Port::Main)))
    }

    fn connect_to_controller(&self, address: &str, agent: &AgentId) -> Option<BlockingConnection> {
        // A frozen controller accepts connections, and would take the whole response timeout.
        let status = kiln_net::fetch_statuses([address], &self.access, STATUS_TIMEOUT)
            .ok()?
            .pop()?
            .ok()?;
        (status.tool_versions.get(&agent.name)).filter(|version| **version >= agent.version)?;
        BlockingConnection::open(address, Service::Admin, &self.access).ok()
    }
}

fn send_request(mut connection: BlockingConnection, request: &Request) -> Option<ToolResponse> {
    connection.send(request);
    match (connection.receive::<Response>(RESPONSE_TIMEOUT).ok()?).kind? {
        response::Kind::Tool(response) => Some(response),
        _ => None,
    }
}

impl ToolRunner for ClusterTools {
    fn connect(&self, agent: &AgentId) -> Result<ToolAttempt<'_>, Error> {
        let required_agent = agent.clone();
        let mut connections = (self.list_controller_addresses().into_iter())
            .filter_map(move |address| self.connect_to_controller(&address, &required_agent))
            .peekable();
        connections.peek().ok_or_else(|| {
            let AgentId { name, version } = agent;
            std::io::Error::other(format!(
                "no controller with a tool worker of agent {name:?}, version {version} or newer, is reachable; nothing was sent"
            ))
        })?;
        Ok(Box::new(move |request| {
            let response = connections.find_map(|connection| send_request(connection, &request));
            response.unwrap_or_else(|| {
                tracing::warn!(call_id = %request.call_id, "no controller reached a tool worker of the call's agent");
                ToolResponse::default()
            })
        }))
    }
}

/// Runs the tools in this process, for any agent.
impl ToolRunner for Toolbox {
    fn connect(&self, _agent: &AgentId) -> Result<ToolAttempt<'_>, Error> {
        Ok(Box::new(|request| {
            let Some(request::Kind::Tool(input)) = request.kind else {
                return ToolResponse::default();
            };
            crate::RUNTIME.block_on(self.invoke(kiln_agent::ToolCall {
                call_id: request.call_id.to_string(),
                tool: input.tool,
                arguments: input.arguments,
                idempotency_key: input.idempotency_key,
            }))
        }))
    }
}

#[cfg(test)]
mod tests {
    use kiln_cluster::HostRecord;

    use super::*;

    #[test]
    fn controller_of_a_host_that_is_down_is_tried_last() {
        let mut config = ClusterConfig::default();
        for (index, state) in [(1, HostState::Down), (2, HostState::Up)] {
            let record = HostRecord {
                name: format!("h{index}"),
                address: format!("127.0.0.{index}"),
                state: state.into(),
                first_port: 7000,
                controller_count: 1,
                ..Default::default()
            };
            config.topology.hosts.push(record.to_host());
        }
        let tools = ClusterTools::new(&config, ClusterAccess::default());
        let expected = ["127.0.0.2:7000", "127.0.0.1:7000"];
        assert_eq!(tools.list_controller_addresses(), expected);
    }
}
