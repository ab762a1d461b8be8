//! Errors that are safe to log.

use kiln_endpoint::Failure;

const MAX_DETAIL_CHARS: usize = 300;

/// It displays nothing that the server wrote, because that may quote the caller or the key.
#[derive(Debug)]
pub(crate) struct ServerError {
    summary: String,
    /// The server's own message, for `kiln stage check`.
    pub detail: String,
}

impl std::fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.summary)
    }
}

impl std::error::Error for ServerError {}

pub(crate) fn build_failure(summary: impl Into<String>) -> Failure {
    build_detailed_failure(summary, "")
}

pub(crate) fn build_detailed_failure(summary: impl Into<String>, detail: &str) -> Failure {
    Failure::Unavailable(build_error(summary, detail))
}

fn build_error(summary: impl Into<String>, detail: &str) -> Box<ServerError> {
    Box::new(ServerError {
        summary: summary.into(),
        detail: detail.into(),
    })
}

/// Classifies an HTTP `status`, which a WebSocket message may also carry.
pub(crate) fn classify_status(status: u16, retry_after: Option<&str>, detail: &str) -> Failure {
    let error = build_error(format!("the server answered with status {status}"), detail);
    match status {
        // One agent's unknown voice must not suspend the server for the others.
        404 => Failure::Rejected(error),
        _ => Failure::from_http_status(status, retry_after, error),
    }
}

/// Describes an error of the network with its causes.
pub(crate) fn convert_transport_error(error: impl Into<anyhow::Error>) -> Failure {
    build_failure(format!("{:#}", error.into()))
}

pub(crate) fn parse_json<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Failure> {
    serde_json::from_slice(bytes).map_err(|error| {
        let summary = format!(
            "the server sent a malformed message ({:?} error)",
            error.classify()
        );
        build_detailed_failure(summary, &error.to_string())
    })
}

/// Describes `failure` for a person, with the server's message but without `key`.
pub(crate) fn describe_failure(failure: &Failure, key: Option<&str>) -> String {
    let (Failure::Unavailable(error) | Failure::Rejected(error)) = failure else {
        return "the server limits the rate".into();
    };
    let detail = (error.downcast_ref::<ServerError>()).map_or("", |error| error.detail.trim());
    let detail = key.map_or(detail.into(), |key| detail.replace(key, "[key]"));
    let detail = detail.replace(char::is_control, " ");
    match detail.as_str() {
        "" => error.to_string(),
        _ => format!("{error}: {detail:.MAX_DETAIL_CHARS$}"),
    }
}
