//! The rules of consent, without I/O or clocks.
//!
//! An agent asks for consent with an action. The call, the console, the commands and text
//! conversations all collect [`Evidence`] and pass it to [`decide`], so they cannot disagree.
//!
//! | Item | Job |
//! |---|---|
//! | [`Script`] | Validates an agent's request and renders its templates |
//! | [`Grammar`] | Classifies a whole answer |
//! | [`Evidence`] | What the log shows since the request |
//! | [`decide`] | Whether that evidence releases the action |
//! | [`sequence`] | Orders refusals, releases and results across calls and operators |

mod decision;
mod evidence;
mod grammar;
pub mod number_names;
pub mod pattern;
mod script;
pub mod sequence;

use kiln_protocol::CallId;
use kiln_protocol::dialogue::{Action, ActionId};

pub use decision::{
    Defect, MAX_LOST_FRAMES, Verdict, can_omit_terms, decide, decide_text, exceeds_loss_limit,
    is_question_void,
};
pub use evidence::{Evidence, REPORT_LAG_FRAMES, Turn};
pub use grammar::{Grammar, GrammarError, PhraseClass};
pub use script::{RenderedRequest, Script, ScriptError, Template, fill_placeholders};

/// Requests for one business key without an outcome, after which the caller is transferred.
pub const MAX_REQUEST_COUNT: u32 = 8;

/// Returns the idempotency key of `notification`, which is about action `id` of `call_id`.
pub fn build_notification_key(notification: &Action, call_id: CallId, id: ActionId) -> String {
    (notification.idempotency_key.as_ref())
        .or(notification.business_key.as_ref())
        .map_or_else(
            || format!("{}-notice", id.format_with_call(call_id)),
            String::clone,
        )
}

const fn to_frame_count(milliseconds: u32) -> u32 {
    milliseconds.div_ceil(kiln_protocol::FRAME_DURATION.as_millis() as u32)
}
