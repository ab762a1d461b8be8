//! The index of all servers' objects, and S3's listing of it.

use std::collections::BTreeMap;
use std::ops::Bound;

use quick_xml::escape::escape;
use serde::{Deserialize, Serialize};

/// The limit of S3.
const PAGE_SIZE: usize = 1000;

/// Maps `BUCKET/KEY` to the object's metadata.
pub type Index = BTreeMap<String, Metadata>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Metadata {
    pub server_index: usize,
    pub byte_count: usize,
    pub modified: jiff::Timestamp,
}

impl Metadata {
    pub fn format_etag(&self) -> String {
        format!("\"{}\"", self.modified.as_nanosecond())
    }
}

/// The query of `ListObjectsV2`.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "kebab-case")]
pub struct ListQuery {
    prefix: String,
    delimiter: Option<String>,
    start_after: String,
    continuation_token: Option<String>,
}

/// Returns one page of the listing.
pub fn format_listing(index: &Index, bucket: &str, query: &ListQuery) -> String {
    let start = query
        .continuation_token
        .as_ref()
        .unwrap_or(&query.start_after);
    let mut previous_key = start.max(&query.prefix).clone();
    let mut elements = String::new();
    for _ in 0..PAGE_SIZE {
        let mut later_objects = index.range((
            Bound::Excluded(format!("{bucket}/{previous_key}")),
            Bound::Unbounded,
        ));
        let Some((suffix, metadata)) = later_objects.next().and_then(|(path, metadata)| {
            Some((
                path.strip_prefix(&format!("{bucket}/{}", query.prefix))?,
                metadata,
            ))
        }) else {
            return format!("<ListBucketResult>{elements}</ListBucketResult>");
        };
        let delimiter = query.delimiter.as_deref();
        if let Some(end) =
            delimiter.and_then(|delimiter| Some(suffix.find(delimiter)? + delimiter.len()))
        {
            previous_key = format!("{}{}", query.prefix, &suffix[..end]);
            elements += &format!(
                "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>",
                escape(&previous_key)
            );
            previous_key.push(char::MAX);
        } else {
            previous_key = format!("{}{suffix}", query.prefix);
            elements += &format!(
                "<Contents><Key>{}</Key><Size>{}</Size><LastModified>{}</LastModified><ETag>{}</ETag></Contents>",
                escape(&previous_key),
                metadata.byte_count,
                metadata.modified,
                metadata.format_etag(),
            );
        }
    }
    let token = escape(previous_key);
    format!(
        "<ListBucketResult>{elements}<NextContinuationToken>{token}</NextContinuationToken></ListBucketResult>"
    )
}
