//! The archive's configuration.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Where calls are archived. Every log replica must use the same store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The archive's directory, used unless `s3` is set.
    pub directory: PathBuf,
    /// A new archive needs the marker file in `directory`, instead of creating both.
    /// Set for any directory that may be a mount.
    #[serde(skip)]
    pub must_exist: bool,
    /// An S3-compatible bucket. The server must support `If-None-Match` and `If-Match` on PUT.
    pub s3: Option<S3Settings>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            directory: PathBuf::from("kiln-data/archive"),
            must_exist: false,
            s3: None,
        }
    }
}

/// An S3 bucket. Unset values come from the `AWS_*` environment variables or the instance role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Settings {
    /// The name of an existing bucket.
    pub bucket: String,
    /// Prefix of every key.
    #[serde(default)]
    pub prefix: String,
    /// The bucket's region.
    pub region: Option<String>,
    /// The URL of a server other than AWS.
    pub endpoint: Option<String>,
    /// Static access key id.
    pub access_key_id: Option<String>,
    /// Static secret access key.
    pub secret_access_key: Option<Secret>,
    /// Sent with each write: `AES256`, `aws:kms` or `aws:kms:dsse`. Unset, the bucket's default applies.
    pub server_side_encryption: Option<String>,
    /// The key for `aws:kms` and `aws:kms:dsse`.
    pub kms_key_id: Option<String>,
}

/// A string that `Debug` does not print.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}
