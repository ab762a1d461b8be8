//! The `kiln` command, with the Kinross claims agent.

use kiln::{Application, ToolBackend};
use kiln_claims::{KinrossAgent, StandIn, ToolSettings, build_toolbox};

fn main() -> std::process::ExitCode {
    Application::new(KinrossAgent)
        .with_claims_settings()
        .with_backend_tools(
            |ToolBackend {
                 url,
                 token,
                 max_in_flight,
             }| {
                Ok(build_toolbox(ToolSettings {
                    url,
                    token,
                    max_in_flight,
                })?)
            },
        )
        .with_test_system(StandIn::build_test_system)
        .with_caller(kiln_claims::caller::build_text_caller)
        .run()
}
