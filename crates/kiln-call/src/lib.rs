//! One call's state machine: turns, speculation, playout and actions.
//!
//! [`Call`] owns no socket, timer or thread. Its host passes each input to a `handle_*` method
//! with a [`Context`], drains the context's frames and outputs, and calls
//! [`Call::handle_timeout`] at [`Call::get_deadline`].
//!
//! | Module | Job |
//! |---|---|
//! | `line`, `recognizer` | Split the caller's frames into utterances and obtain their transcripts |
//! | `policy` | Decide how long a pause must be to end the turn |
//! | `history`, `heard`, `due_prompt`, `transfers` | The state that the log records imply |
//! | `commit` | The proof of durability that audio and tool requests need |
//! | `playout` | Send the agent's audio, and track the client's fence |
//! | `consent` | Follow each request for consent to its outcome |
//! | `actions` | Send and retry tool requests |
//! | `call` | Coordinate these after each input |

mod actions;
mod call;
mod commit;
mod consent;
mod context;
mod desks;
mod due_prompt;
mod heard;
mod history;
mod late_speech;
mod line;
mod metrics;
mod playout;
pub mod policy;
mod prompts;
mod recognizer;
mod repeat_request;
mod request;
mod settings;
mod timing;
mod transfers;

pub use call::{Call, RestoredLog, SNAPSHOT_FORMAT, SnapshotError, Snapshotter};
pub use commit::{CommittedAction, Receipt};
pub use context::{Context, FirstClause, LoadHint, Output};
pub use desks::{AGENT_FALLBACK, DEFAULT_DESK, Desk, Desks};
pub use metrics::Metrics;
pub use playout::{FenceTracker, Stamp};
pub use prompts::{Prompt, PromptKind, Prompts};
pub use request::{RequestBody, RequestId, StageRequest};
pub use settings::{Settings, SettingsError, SpeculationMode, SynthesisMode};
