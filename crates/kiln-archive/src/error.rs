//! The archive's error type.

/// A failed archive operation. Every operation is safe to retry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The settings do not describe a usable store.
    #[error("invalid archive setting `{key}`: {cause}")]
    InvalidSetting {
        /// The field of [`Settings`](crate::Settings).
        key: &'static str,
        /// Why its value is invalid.
        cause: String,
    },
    /// The store failed or timed out. A write may still have taken effect.
    #[error("archive is unavailable: {0}")]
    Unavailable(String),
    /// This directory or S3 URL is not an archive.
    #[error(
        "{location} has no `{object}`: the bucket or prefix is wrong, the directory was moved or is not mounted, or no log replica has started yet"
    )]
    MissingMarker {
        /// The directory or S3 URL.
        location: String,
        /// The marker or the id.
        object: &'static str,
    },
    /// The configured location does not hold the archive that the log group has used.
    #[error(
        "{location} holds {}, but this cluster uses archive {expected}; correct the bucket, prefix or directory in `[archive]`, or copy the whole archive there",
        actual.map_or("no archive".to_owned(), |id| format!("archive {id}"))
    )]
    WrongArchive {
        /// The directory or S3 URL.
        location: String,
        /// The id that the log group has stored.
        expected: u64,
        /// The id at `location`.
        actual: Option<u64>,
    },
    /// The store is reachable and does not hold the object at this path.
    #[error("archive object {0} does not exist")]
    NotFound(String),
    /// An object failed its checksum or has an unknown format.
    #[error("archive object {path} is invalid: {cause}")]
    Corrupt {
        /// The object's path in the store.
        path: String,
        /// The check that failed.
        cause: String,
    },
    /// None of the given parts holds the frame with this index.
    #[error("no archived part holds frame {0}")]
    MissingFrame(u32),
}

impl Error {
    /// Whether data is damaged or missing, so that a retry cannot help.
    pub fn is_data_loss(&self) -> bool {
        matches!(
            self,
            Self::NotFound(_) | Self::Corrupt { .. } | Self::MissingFrame(_)
        )
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { path, .. } => Self::NotFound(path),
            error => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Converts [`Error::NotFound`] to `None`.
pub(crate) fn allow_missing<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound(_)) => Ok(None),
        result => result.map(Some),
    }
}
