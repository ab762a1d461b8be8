//! Call ids and epochs. The protobuf encodings match `proto/common.proto`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// A call's id: 32 hexadecimal digits that sort by admission time and name the log group.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message, Serialize, Deserialize,
)]
#[prost(skip_debug)]
#[serde(into = "String", try_from = "String")]
pub struct CallId {
    #[prost(fixed64, required, tag = 1)]
    high: u64,
    #[prost(fixed64, required, tag = 2)]
    low: u64,
}

impl CallId {
    /// Creates an id. Uniqueness rests on `random`, not on the clock.
    pub const fn new(unix_ms: u64, log_group: u16, random: u64) -> Self {
        Self {
            high: unix_ms << 16 | log_group as u64,
            low: random,
        }
    }

    /// The wall-clock time of admission.
    pub const fn unix_ms(self) -> u64 {
        self.high >> 16
    }

    /// The log group that holds the call.
    pub const fn log_group(self) -> u16 {
        self.high as u16
    }

    /// Converts to an integer with the same order.
    pub const fn to_u128(self) -> u128 {
        (self.high as u128) << 64 | self.low as u128
    }

    /// The inverse of [`Self::to_u128`].
    pub const fn from_u128(value: u128) -> Self {
        Self {
            high: (value >> 64) as u64,
            low: value as u64,
        }
    }
}

impl fmt::Display for CallId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.to_u128())
    }
}

impl fmt::Debug for CallId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The text is not a call id.
#[derive(Debug, thiserror::Error)]
#[error("invalid call id {0:?}: expected 32 hexadecimal digits")]
pub struct ParseCallIdError(String);

impl FromStr for CallId {
    type Err = ParseCallIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match u128::from_str_radix(text, 16) {
            Ok(value) if text.len() == 32 && !text.starts_with('+') => Ok(Self::from_u128(value)),
            _ => Err(ParseCallIdError(text.to_owned())),
        }
    }
}

impl From<CallId> for String {
    fn from(call_id: CallId) -> Self {
        call_id.to_string()
    }
}

impl TryFrom<String> for CallId {
    type Error = ParseCallIdError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// One attempt at a turn. The epochs of a call are ordered by `(term, attempt)`.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    prost::Message,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
)]
#[prost(skip_debug)]
#[repr(C)]
pub struct Epoch {
    /// Rises at each change of owner; granted by the log quorum. The first term is 1.
    #[prost(uint32, required, tag = 1)]
    pub term: u32,
    /// Rises in the owner's memory at each cancellation.
    #[prost(uint32, required, tag = 2)]
    pub attempt: u32,
}

impl Epoch {
    /// Creates an epoch.
    pub const fn new(term: u32, attempt: u32) -> Self {
        Self { term, attempt }
    }

    /// Returns the next attempt of the same term.
    #[must_use]
    pub const fn next(self) -> Self {
        Self::new(self.term, self.attempt + 1)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.term, self.attempt)
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_id_round_trips_through_text() {
        let call_id = CallId::new(1_799_000_000_000, 7, 42);
        let parsed: CallId = call_id.to_string().parse().unwrap();
        assert_eq!(
            (parsed, parsed.unix_ms(), parsed.log_group()),
            (call_id, 1_799_000_000_000, 7)
        );
        assert!("2a".parse::<CallId>().is_err());
    }

    #[test]
    fn term_outranks_attempt() {
        assert!(Epoch::new(2, 0) > Epoch::new(1, u32::MAX));
    }
}
