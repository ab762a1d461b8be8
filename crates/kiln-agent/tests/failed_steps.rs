//! A step that fails leaves the agent able to serve other calls.

use kiln_agent::{Agent, Dialogue, Prompts, Reply, StepError, StepInput};

struct CountingAgent;

impl Agent for CountingAgent {
    type State = u32;

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello.")
    }

    fn build_reply(&self, step_count: &mut u32, _: &StepInput) -> Reply {
        assert_ne!(*step_count, 13);
        *step_count += 1;
        Reply::new("Go on.")
    }
}

#[test]
fn panic_or_unreadable_state_fails_only_its_own_step() {
    let run_step = |state: &str| {
        CountingAgent.run_step(&StepInput {
            state: state.into(),
            ..Default::default()
        })
    };
    assert!(matches!(run_step("13"), Err(StepError::Panic)));
    assert!(matches!(run_step("{}"), Err(StepError::State(_))));
    assert_eq!(run_step("1").unwrap().plan.next_state, "2");
}
