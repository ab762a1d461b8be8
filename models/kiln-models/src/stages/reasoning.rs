//! The simulated `reasoning` stage: a real dialogue with a language model's timing.

use kiln_agent::Dialogue;
use kiln_protocol::Message;
use kiln_protocol::dialogue::StepInput;
use kiln_protocol::worker::{ReplyWords, Request, response};

use super::latency::InputKey;
use super::{JobContext, Step};

/// Schedules at most two messages, each when its last word is generated: the words that `tts` can
/// start on, and the rest with the plan.
pub(super) fn start_job(
    context: &mut JobContext,
    request: &Request,
    input: &StepInput,
    dialogue: &dyn Dialogue,
) {
    let output = match dialogue.run_step(input) {
        Ok(output) => output,
        Err(error) => {
            tracing::warn!(call_id = %request.call_id, turn = request.turn, %error, "dialogue step failed");
            return context.fail_job();
        }
    };
    let (now, profile) = (context.now, &context.profile.reasoning);
    let key = InputKey::new(request.call_id, request.turn, &input.encode_to_vec());
    let first_word_at = now
        + context
            .latency
            .draw_latency(now, profile.first_token_ms, key)
        + context.latency.draw_stall(profile.stall_probability);
    let word_interval = context
        .latency
        .apply_slow_spell(now, 1000.0 / profile.words_per_s);
    let get_due_time =
        |word_count: usize| first_word_at + word_interval * word_count.saturating_sub(1) as u32;
    let build_step = |words: &[&str], plan| {
        Step::Respond(response::Kind::Words(ReplyWords {
            text: words.join(" "),
            plan,
            can_continue: Some(true),
        }))
    };

    let words: Vec<&str> = output.reply.split_whitespace().collect();
    // A dialogue that now replies differently says all of its new reply.
    let prefix: Vec<&str> = request.reply_prefix().split_whitespace().collect();
    let words = words.strip_prefix(&prefix[..]).unwrap_or(&words);
    let clause_length = context.profile.tts.min_clause_words.max(1) as usize;
    let mut remaining_words = words;
    if words.len() > clause_length {
        context.schedule_step(
            get_due_time(clause_length),
            build_step(&words[..clause_length], None),
        );
        remaining_words = &words[clause_length..];
    }
    context.schedule_last_step(
        get_due_time(words.len()),
        build_step(remaining_words, Some(output.plan)),
    );
}
