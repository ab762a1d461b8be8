//! SIP signalling, on rsipstack's parser and transaction layer.
//!
//! The dialog is a plain struct, because it goes through the call log to a replacement gateway.

mod address;
mod client;
mod dialog;
mod framing;
mod hosts;
mod info;
mod key_queue;
mod limits;
mod next_hop;
mod overload;
mod recording;
mod sdp;
mod server;
mod session;
mod session_timer;
mod transport;

pub(crate) use server::SipServer;
pub(crate) use session::SessionState;

use rsipstack::sip::Header;

const ALLOWED_METHODS: &str = "INVITE, ACK, CANCEL, BYE, OPTIONS, UPDATE, NOTIFY, INFO, PRACK";
const SUPPORTED_EXTENSIONS: [&str; 3] = ["timer", "100rel", "siprec"];
/// Names the call's record in the answer and in a transfer.
const CALL_ID_HEADER: &str = "X-Kiln-Call-Id";

fn build_header(name: &str, value: impl ToString) -> Header {
    rsipstack::sip::headers::make_header(name, value.to_string())
}
