//! Twilio Media Streams: the webhooks on the signalling thread, and the stream on the event loop.

mod http;
mod message;
pub(crate) mod protocol;
mod receiver;
pub(crate) mod signature;
mod socket;
mod stream;
mod twiml;
mod urls;
mod webhook;

pub(crate) use http::start_server;
pub use stream::TwilioStream;
