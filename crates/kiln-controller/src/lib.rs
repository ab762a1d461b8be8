//! Hosts calls: admission, the ingest protocol, worker scheduling, log writes and takeover.
//!
//! [`Controller`] is the sans-IO core, and [`run`] drives it on a `kiln_net::Node`.
//!
//! | Module | Job |
//! |---|---|
//! | `controller` | Routes input to each call's state machine and carries out its outputs |
//! | `admission` | Limits new calls to the cluster's headroom |
//! | `scheduler` | Chooses workers; hedges, resends and cancels requests |
//! | `clients` | Monitors ingest connections and batches their traffic |
//! | `agents`, `prompts` | Chooses a call's agent, and synthesizes each agent's fixed prompts |
//! | `log_dialer` | Connects to the log replicas |

mod admission;
mod agents;
mod clients;
mod controller;
mod driver;
mod error;
mod log_dialer;
mod operator_tools;
mod output;
mod prompts;
mod scheduler;
mod settings;
mod voices;

pub use controller::{Controller, TransferId};
pub use driver::{TransferWebhook, run};
pub use error::SettingsError;
pub use kiln_call::{AGENT_FALLBACK, DEFAULT_DESK, Desk, Desks};
pub use kiln_liveness::{Budget, Resource};
pub use output::Output;
pub use settings::{AdmissionSettings, ProcessSettings, SchedulerSettings, Settings, SlotsPerCall};
pub use voices::{AgentVoices, Voice};
