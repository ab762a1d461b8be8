//! The crate's error type.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// A node could not start, or a blocking request failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "listening on {0}, which is not a loopback address, requires `tls_directory`; create it with `kiln cluster certificates`"
    )]
    TlsRequired(SocketAddr),
    #[error("{}: {cause}", path.display())]
    Certificate { path: PathBuf, cause: String },
    #[error("connection to {address} failed: {reason}")]
    Disconnected { address: String, reason: String },
    #[error("timed out waiting for {address}")]
    Timeout { address: String },
    #[error("malformed message from {address}: {cause}")]
    Malformed { address: String, cause: String },
    #[error(transparent)]
    Io(#[from] io::Error),
}
