//! Plans the step that follows a held turn together with that turn.

use kiln_protocol::dialogue::{HeardReply, PreparedStep, StepInput, Trigger};

use crate::{StepError, StepOutput};

/// Returns the step that follows `output` if that holds its turn and the caller hears all of its reply.
/// A step with words is left to a request of its own.
pub(crate) fn prepare_next_step(
    input: &StepInput,
    output: &StepOutput,
    run_step: impl FnOnce(&StepInput) -> Result<StepOutput, StepError>,
) -> Option<Box<PreparedStep>> {
    let StepOutput { reply, plan } = output;
    if !plan.is_provisional() {
        return None;
    }
    let input = StepInput {
        state: plan.next_state.clone(),
        state_version: (plan.agent_version.or(input.state_version)).filter(|version| *version > 0),
        ..build_input_after_reply(input, reply)
    };
    let next = run_step(&input).ok().filter(|next| next.reply.is_empty())?;
    Some(Box::new(PreparedStep {
        input,
        plan: Box::new(next.plan),
    }))
}

/// Builds the input, without its state, of a step after the caller has heard all of `reply` to `input`.
pub(crate) fn build_input_after_reply(input: &StepInput, reply: &str) -> StepInput {
    let word_count = reply.split_whitespace().count() as u32;
    StepInput {
        caller_number: input.caller_number.clone(),
        trigger: Trigger::ActionResult.into(),
        heard: vec![HeardReply {
            text: reply.into(),
            heard_word_count: word_count,
            word_count_before_turn: word_count,
            ..Default::default()
        }],
        ..Default::default()
    }
}
