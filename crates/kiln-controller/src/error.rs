//! Errors of the controller.

/// A malformed message. It closes only its own connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error(transparent)]
    Decode(#[from] prost::DecodeError),
    #[error(transparent)]
    PackedLength(#[from] kiln_protocol::frame::PackedLengthError),
    #[error(transparent)]
    Log(#[from] kiln_log::ProtocolError),
    #[error("the worker's first message has no load")]
    MissingLoad,
    #[error("unknown stage {0}")]
    UnknownStage(i32),
    #[error("the agent name {0:?} is invalid, or there are too many agents")]
    InvalidAgent(String),
    #[error("a worker's prompts are invalid: {0}")]
    InvalidPrompts(#[from] kiln_agent::PromptError),
    #[error("an admin request is not for a tool, or {0} of them are running")]
    InvalidAdminRequest(usize),
    #[error("stream {0} is above the limit of {limit}", limit = crate::clients::MAX_STREAM)]
    StreamOutOfRange(u32),
    #[error("stream {0} is already in use")]
    StreamInUse(u32),
    #[error(transparent)]
    FrameGap(#[from] kiln_media::SequenceError),
    #[error("{field} has {length} bytes, above the limit of {limit}")]
    FieldTooLong {
        field: &'static str,
        length: usize,
        limit: usize,
    },
}

/// An invalid setting.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// A number is outside its valid range.
    #[error("{key} is {value}, expected {minimum} to {maximum}")]
    #[allow(missing_docs)]
    OutOfRange {
        key: &'static str,
        value: f64,
        minimum: f64,
        maximum: f64,
    },
    /// A setting in the `call` table is invalid.
    #[error("call: {0}")]
    Call(#[from] kiln_call::SettingsError),
}
