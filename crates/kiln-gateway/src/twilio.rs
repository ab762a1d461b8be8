//! Twilio Media Streams: the webhooks on the signalling thread, and the stream on the event loop.

mod api;
mod auth_tokens;
mod call_sids;
mod failover;
mod http;
mod marks;
mod message;
mod overflow;
pub(crate) mod protocol;
mod receiver;
pub(crate) mod signature;
mod socket;
mod stream;
mod twiml;
mod urls;
mod webhook;

pub(crate) use api::is_sid;
pub(crate) use auth_tokens::AuthTokens;
pub(crate) use failover::Failover;
pub(crate) use http::start_server;
pub use stream::TwilioStream;
