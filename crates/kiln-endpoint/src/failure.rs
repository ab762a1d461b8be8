//! What a failed request shows about its endpoint.

use std::time::Duration;

/// The cause of a failure. Its message is logged, so it must not quote the caller.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Why one endpoint did not accept a request. The request then goes to the next one.
#[derive(Debug)]
pub enum Failure {
    /// The endpoint has too many requests.
    RateLimited {
        /// The time for which it wants none.
        retry_after: Option<Duration>,
    },
    /// The endpoint would fail any request.
    Unavailable(BoxError),
    /// The endpoint works, and the request is at fault.
    Rejected(BoxError),
}

impl Failure {
    /// Classifies an HTTP response with the error `status` and the `Retry-After` value `retry_after`.
    pub fn from_http_status(status: u16, retry_after: Option<&str>, error: BoxError) -> Self {
        match (status, retry_after.and_then(parse_retry_after)) {
            (429 | 529, retry_after) | (503, retry_after @ Some(_)) => {
                Self::RateLimited { retry_after }
            }
            (400 | 413 | 422, _) => Self::Rejected(error),
            _ => Self::Unavailable(error),
        }
    }
}

/// No endpoint can take the request now. The controller sends it again when one can.
#[derive(Debug, thiserror::Error)]
#[error("every model endpoint is full, rate-limited or failing")]
pub struct NoCapacity;

/// Parses the value of a `Retry-After` header: seconds or an HTTP date.
pub fn parse_retry_after(value: &str) -> Option<Duration> {
    if let Ok(seconds) = value.parse() {
        return Duration::try_from_secs_f64(seconds).ok();
    }
    let deadline = jiff::fmt::rfc2822::parse(value).ok()?.timestamp();
    (jiff::Timestamp::now().duration_until(deadline).try_into()).ok()
}
