//! The caller's account of a call, for live transcripts and diagnostics.

use std::fmt;
use std::time::Duration;

use kiln_protocol::Epoch;

/// Events with their offsets from the start of the run.
pub type Timeline = Vec<(Duration, CallEvent)>;

/// Why an admitted call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndReason {
    /// The conversation reached its end.
    Completed,
    /// The caller hung up during the conversation, or the run ended.
    HungUp,
    /// The caller hung up after dead air.
    SilenceTimeout,
    /// The platform lost, ended or transferred the call without being asked to.
    Dropped,
    /// The platform ended the call in a declared shortage, and told the caller in time.
    Shed,
    /// The caller's trunk failed.
    TrunkFailure,
}

impl EndReason {
    /// Returns whether the call counts as dropped.
    pub fn is_platform_failure(self) -> bool {
        matches!(self, Self::SilenceTimeout | Self::Dropped)
    }
}

/// Something that the caller did, heard or measured.
#[derive(Clone, Debug, PartialEq)]
pub enum CallEvent {
    /// The caller began a turn with this text, in script notation.
    TurnStarted(String),
    /// The turn that just began interrupts the agent.
    BargeIn,
    /// The agent's last frame came this long after the barge-in.
    AgentYielded(Duration),
    /// The caller sent the last frame of a turn.
    TurnEnded,
    /// The caller began a backchannel.
    Backchannel,
    /// A noise burst began.
    Noise,
    /// The line lost the caller frame with this sequence number.
    FrameLost(u32),
    /// The caller heard a run of agent speech from one segment. The event's time is its start.
    AgentSpoke {
        /// The words that were heard in full.
        text: String,
        /// Length of the run.
        duration: Duration,
        /// Epoch, turn and step of a reply; `None` for a fixed prompt.
        reply: Option<(Epoch, u32, u32)>,
    },
    /// A reply started this long after the end of the turn.
    ReplyStarted(Duration),
    /// Agent audio started in a pause inside a sentence.
    CutOff,
    /// Agent audio started between sentences or before a self-correction.
    EarlyStart,
    /// A reply had a gap of this length.
    Stutter(Duration),
    /// The turn that ended at the event's time got no reply.
    Unanswered,
    /// The call moved to another controller or gateway.
    Resumed,
    /// The transport reported the end of the call, with this cause.
    Disconnected(String),
    /// The call ended.
    Ended(EndReason),
}

/// A reply slower than this is kept as a diagnostic example.
const SLOW_REPLY: Duration = Duration::from_secs(2);

impl CallEvent {
    /// Returns the key under which a call with this event is listed in a report's examples.
    pub fn get_anomaly_key(&self) -> Option<&'static str> {
        match self {
            Self::CutOff => Some("cut_off"),
            Self::Stutter(_) => Some("stutter"),
            Self::Unanswered => Some("unanswered"),
            Self::ReplyStarted(delay) if *delay > SLOW_REPLY => Some("slow_reply"),
            Self::Ended(reason) if reason.is_platform_failure() => Some("dropped"),
            _ => None,
        }
    }
}

impl fmt::Display for CallEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TurnStarted(text) => write!(formatter, "says: {text}"),
            Self::AgentSpoke {
                text,
                duration,
                reply: None,
            } => {
                write!(
                    formatter,
                    "hears a fixed prompt for {} ms: {text}",
                    duration.as_millis()
                )
            }
            Self::AgentSpoke {
                text,
                duration,
                reply: Some((epoch, turn, step)),
            } => {
                write!(
                    formatter,
                    "hears epoch {epoch} turn {turn} step {step} for {} ms: {text}",
                    duration.as_millis()
                )
            }
            other => write!(formatter, "{other:?}"),
        }
    }
}
