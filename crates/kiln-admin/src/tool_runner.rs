//! How an operator's Execute reaches a tool.

use std::time::Duration;

use kiln_agent::Toolbox;
use kiln_cluster::{ClusterConfig, NodeKind, Port};
use kiln_net::{BlockingConnection, ClusterAccess};
use kiln_protocol::node::Service;
use kiln_protocol::worker::{Request, Response, ToolResponse, request, response};

/// Exceeds the controller's limit for an attempt.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(40);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Makes one attempt at a `tool` request.
pub trait ToolRunner: Send + Sync {
    /// Blocks until the attempt has ended. The default response is an unknown outcome.
    fn run_tool(&self, request: Request) -> ToolResponse;
}

/// Runs each request on the `tool` workers of its agent, whatever language they are written in.
pub struct ClusterTools {
    controller_addresses: Vec<String>,
    access: ClusterAccess,
}

impl ClusterTools {
    /// Uses the controllers of `config`.
    pub fn new(config: &ClusterConfig, access: ClusterAccess) -> Self {
        let controllers = config
            .iter_nodes()
            .filter(|node| node.kind == NodeKind::Controller);
        Self {
            controller_addresses: controllers
                .map(|node| node.get_address(Port::Main))
                .collect(),
            access,
        }
    }

    fn send_request(&self, address: &str, request: &Request) -> Option<ToolResponse> {
        // A frozen controller accepts connections, and would take the whole response timeout.
        kiln_net::fetch_statuses([address], &self.access, STATUS_TIMEOUT)
            .ok()?
            .pop()?
            .ok()?;
        let mut connection =
            BlockingConnection::open(address, Service::Admin, &self.access).ok()?;
        connection.send(request);
        match connection
            .receive::<Response>(RESPONSE_TIMEOUT)
            .ok()?
            .kind?
        {
            response::Kind::Tool(response) => Some(response),
            _ => None,
        }
    }
}

impl ToolRunner for ClusterTools {
    fn run_tool(&self, request: Request) -> ToolResponse {
        self.controller_addresses.iter().find_map(|address| self.send_request(address, &request)).unwrap_or_else(|| {
            tracing::warn!(call_id = %request.call_id, "no controller reached a tool worker of the call's agent");
            ToolResponse::default()
        })
    }
}

/// Runs the tools in this process, for any agent.
impl ToolRunner for Toolbox {
    fn run_tool(&self, request: Request) -> ToolResponse {
        let Some(request::Kind::Tool(input)) = request.kind else {
            return ToolResponse::default();
        };
        crate::RUNTIME.block_on(self.invoke(kiln_agent::ToolCall {
            call_id: request.call_id.to_string(),
            tool: input.tool,
            arguments: input.arguments,
            idempotency_key: input.idempotency_key,
        }))
    }
}
