//! The error type of administrative operations.

/// A failed operation. The first five variants are the caller's to fix; retry the others.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A parameter is missing or out of range.
    #[error("{0}")]
    InvalidRequest(String),
    /// The request has no valid token.
    #[error("expected an operator's token or `console.token` as a bearer token")]
    Unauthorized,
    /// The operator lacks the right.
    #[error("{0}")]
    Forbidden(String),
    /// The named call or action does not exist.
    #[error("{0} does not exist")]
    NotFound(String),
    /// The state of the call or action does not allow the operation.
    #[error("{0}")]
    Conflict(String),
    /// The log replicas could not be read.
    #[error(transparent)]
    Log(#[from] kiln_log::ReadError),
    /// The archive could not be read or written.
    #[error(transparent)]
    Archive(#[from] kiln_archive::Error),
    /// A logged record or an audit entry could not be decoded.
    #[error("cannot decode stored data: {0}")]
    Decode(String),
    /// An operation did all that it could, but skipped these damaged objects.
    #[error("{}", .0.join("; "))]
    Damaged(Vec<String>),
    /// The search index failed.
    #[error("search index: {0}")]
    Index(#[from] rusqlite::Error),
    /// The OpenTelemetry collector did not accept the spans.
    #[error("cannot export spans: {0}")]
    Export(#[source] reqwest::Error),
    /// A file, socket or thread could not be created.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// The URL may hold a key.
impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        Self::Export(error.without_url())
    }
}

impl Error {
    /// Moves an error that affects only one call's stored data to `damaged_objects`.
    pub(crate) fn collect_damage<T>(
        result: Result<T, Self>,
        damaged_objects: &mut Vec<String>,
    ) -> Result<Option<T>, Self> {
        let description = match result {
            Err(Self::Archive(error) | Self::Log(kiln_log::ReadError::Archive(error)))
                if error.is_data_loss() =>
            {
                error.to_string()
            }
            Err(error @ (Self::NotFound(_) | Self::Decode(_) | Self::Damaged(_))) => {
                error.to_string()
            }
            result => return result.map(Some),
        };
        damaged_objects.push(description);
        Ok(None)
    }

    /// Fails unless `damaged_objects` is empty.
    pub(crate) fn from_damage(damaged_objects: Vec<String>) -> Result<(), Self> {
        if damaged_objects.is_empty() {
            Ok(())
        } else {
            Err(Self::Damaged(damaged_objects))
        }
    }
}
