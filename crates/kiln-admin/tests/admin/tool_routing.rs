//! Which tool an operator's execution reaches, and what its response proves.

use kiln_admin::detail::ActionState;
use kiln_admin::{Error, Resolution, ToolAttempt, ToolRunner};
use kiln_agent::ToolOutcome;
use kiln_protocol::dialogue::AgentId;

use crate::consent_call::ConsentCall;
use crate::later_calls::park_approval;
use crate::*;

/// Expects requests for `version`, and answers with `outcome`.
struct FixedTool {
    version: u32,
    outcome: ToolOutcome,
}

impl ToolRunner for FixedTool {
    fn connect(&self, agent: &AgentId) -> Result<ToolAttempt<'_>, Error> {
        assert_eq!(agent.version, self.version);
        Ok(Box::new(|request| {
            assert_eq!(request.agent.unwrap().version, self.version);
            self.outcome.clone().into()
        }))
    }
}

fn execute_action(admin: &Admin, id: &str, version: u32, outcome: ToolOutcome) -> ActionState {
    let resolution: Resolution =
        serde_json::from_str(r#"{"decision": "execute", "operator": "test"}"#).unwrap();
    let tool = FixedTool { version, outcome };
    admin.resolve_action(id, &resolution, &tool).unwrap().state
}

#[test]
fn execution_reaches_the_version_that_planned_the_action() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let call = ConsentCall::new(1, 60, 900).say_turns(&["yes", "thanks"]);
    let id = call
        .raise_agent_versions()
        .finish_call(&fixture, ActionStatus::Parked);
    let state = execute_action(&admin, &id, 1, ToolOutcome::Succeeded("{}".into()));
    assert_eq!(state, ActionState::Succeeded);
}

#[test]
fn rejection_of_one_attempt_settles_only_an_unsent_action() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    for (claim, is_sent, expected) in [
        (1, false, ActionState::Rejected),
        (2, true, ActionState::Parked),
    ] {
        let (_, id) = park_approval(&fixture, claim);
        if is_sent {
            execute_action(&admin, &id, 0, ToolOutcome::Retry);
        }
        let outcome = ToolOutcome::AttemptRejected("{}".into());
        assert_eq!(execute_action(&admin, &id, 0, outcome), expected);
    }
}
