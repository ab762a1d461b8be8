//! The `kiln` command, with the Kinross claims agent.

fn main() -> std::process::ExitCode {
    kiln::run_with_agent(kiln_claims::KinrossAgent, |backend| {
        let settings = kiln_claims::ToolSettings {
            url: backend.url,
            token: backend.token,
            max_in_flight: backend.max_in_flight,
        };
        Ok(kiln_claims::build_toolbox(settings)?)
    })
}
