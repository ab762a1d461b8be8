//! The carrier gateway: Twilio Media Streams and SIP with RTP, as adapters over the ingest client.
//!
//! Media runs in the sans-IO [`core::Gateway`], with one protocol-neutral state machine for each call
//! (`call`), and `driver` runs that on the node's event loop. HTTP and SIP signalling run on a Tokio
//! thread, where a task controls its call through a `leg::Leg`. `docs/telephony.md` describes the
//! external behaviour.

mod admission;
mod call;
mod carrier_silence;
mod desk;
mod driver;
#[cfg(test)]
mod fuzz;
mod gateway;
mod invitations;
mod isolation;
mod leg;
mod listener;
mod media;
mod metrics;
mod outbox;
mod overflow;
mod pacing;
mod pauses;
mod refusals;
mod request_pacer;
mod rtp;
mod settings;
mod signalling;
mod sip;
mod timeline;
mod tls;
mod twilio;
mod waiting_moves;

use std::sync::Arc;

use kiln_net::Node;
use kiln_protocol::Audio;

pub use desk::{build_target_uri, parse_transfer_target};
pub use overflow::{
    CallbackSettings, OverflowPolicy, OverflowSettings, OverflowSetup, Prompt, PromptSettings,
};
pub use settings::{Listeners, Settings, SipCredentials, SipSettings, TlsSettings, TwilioSettings};
pub use twilio::signature::sign_request;

/// The sans-IO gateway and the types that its driver exchanges with it.
pub mod core {
    pub use crate::carrier_silence::CARRIER_PROBE_TIMEOUT;
    pub use crate::desk::Desk;
    pub use crate::gateway::Gateway;
    pub use crate::leg::{
        CallSource, Command, EVENT_QUEUE_LENGTH, LegEvent, LegId, LegOutcome, LocalCaller,
        Ownership, StartedCall,
    };
    pub use crate::media::{MediaEnd, RtpPort, StreamSocket};
    pub use crate::outbox::RtpWrite;
    pub use crate::rtp::{ConfirmedSource, Datagram, RtpParameters};
    pub use crate::twilio::TwilioStream;
    pub use crate::waiting_moves::WaitingMove;
}

/// What the gateway says before it ends or transfers a call that no controller can continue.
pub const APOLOGY_TEXT: &str =
    "I am sorry, we have a technical problem and I cannot continue this call.";
/// What the gateway says while a caller waits for an outage to end.
pub const FILLER_TEXT: &str = "Just a moment.";

/// The audio that a gateway plays by itself to the caller of an admitted call.
#[derive(Clone, Debug, Default)]
pub struct FailurePrompts {
    /// Of [`APOLOGY_TEXT`].
    pub apology: Vec<Audio>,
    /// Of [`FILLER_TEXT`]. If it is empty, no filler plays.
    pub filler: Arc<[Audio]>,
}

/// Serves carrier calls until `node` has drained.
pub fn run(
    settings: Settings,
    node: Node,
    listeners: Listeners,
    prompts: FailurePrompts,
    overflow: OverflowSetup,
) -> anyhow::Result<()> {
    settings.validate(&listeners)?;
    (overflow.settings).validate(settings.twilio.account_sid.is_some())?;
    let mut gateway = gateway::Gateway::new(&settings, node.member().zone, prompts, rand::random());
    gateway.overflow_policy = overflow.settings.policy;
    let (link, commands) = leg::MediaLink::new(node.handle(), gateway.capacity.clone());
    link.set_members(node.members());
    let signalling =
        signalling::Signalling::start(&settings, &listeners, node.member(), link, overflow)?;
    driver::Driver::new(&settings, &listeners, gateway, node, signalling, commands).run()
}
