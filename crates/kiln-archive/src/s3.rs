//! The S3 client.

use std::sync::LazyLock;
use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::prefix::PrefixStore;
use tokio::runtime::{Builder, Runtime};

use crate::S3Settings;

/// Runs the HTTP client. Started only in processes that use S3.
pub(crate) static S3_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .thread_name("archive-s3")
        .enable_all()
        .build();
    runtime.expect("cannot start the S3 client's threads")
});

/// Builds a client without contacting the server. An error is the cause of an invalid setting.
pub(crate) fn build_s3_store(settings: &S3Settings) -> Result<PrefixStore<AmazonS3>, String> {
    if settings.bucket.is_empty() {
        return Err("`bucket` is empty".to_owned());
    }
    let uses_kms = (settings.server_side_encryption.iter()).any(|mode| mode.starts_with("aws:kms"));
    if settings.kms_key_id.is_some() && !uses_kms {
        return Err("`kms_key_id` needs `server_side_encryption = \"aws:kms\"`".to_owned());
    }
    let parse_key = |key: &str| key.parse().expect("`object_store` has this key");
    let retry = RetryConfig {
        max_retries: 3,
        retry_timeout: Duration::from_secs(30),
        ..RetryConfig::default()
    };
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(&settings.bucket)
        .with_retry(retry);
    match settings.endpoint.as_deref() {
        Some(endpoint) if endpoint.starts_with("http://") => {
            builder = builder.with_allow_http(true)
        }
        Some(endpoint) if !endpoint.starts_with("https://") => {
            return Err(format!(
                "`endpoint` {endpoint:?} must start with http:// or https://"
            ));
        }
        _ => {}
    }
    for (key, value) in [
        (
            parse_key("server_side_encryption"),
            settings.server_side_encryption.as_ref(),
        ),
        (parse_key("sse_kms_key_id"), settings.kms_key_id.as_ref()),
        (AmazonS3ConfigKey::Region, settings.region.as_ref()),
        (AmazonS3ConfigKey::Endpoint, settings.endpoint.as_ref()),
        (
            AmazonS3ConfigKey::AccessKeyId,
            settings.access_key_id.as_ref(),
        ),
        (
            AmazonS3ConfigKey::SecretAccessKey,
            settings.secret_access_key.as_ref().map(|secret| &secret.0),
        ),
    ] {
        if let Some(value) = value {
            builder = builder.with_config(key, value);
        }
    }
    let store = PrefixStore::new(
        builder.build().map_err(|error| error.to_string())?,
        settings.prefix.as_str(),
    );
    Ok(store)
}
