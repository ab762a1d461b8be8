//! The index of all servers' objects, and S3's listing of it.

use std::collections::{BTreeMap, BTreeSet};

use quick_xml::escape::escape;
use serde::{Deserialize, Serialize};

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
}

/// Returns the whole listing as one page.
pub fn format_listing(index: &Index, bucket: &str, query: &ListQuery) -> String {
    let path_prefix = format!("{bucket}/{}", query.prefix);
    let mut elements = Vec::new();
    let mut common_prefixes = BTreeSet::new();
    for (path, metadata) in index.range(path_prefix.clone()..) {
        let Some(suffix) = path.strip_prefix(&path_prefix) else {
            break;
        };
        let key = &path[bucket.len() + 1..];
        let delimiter_end = query
            .delimiter
            .as_ref()
            .and_then(|delimiter| Some(suffix.find(delimiter)? + delimiter.len()));
        match delimiter_end {
            _ if key <= query.start_after.as_str() => {}
            Some(end) => {
                common_prefixes.insert(&key[..query.prefix.len() + end]);
            }
            None => elements.push(format!(
                "<Contents><Key>{}</Key><Size>{}</Size><LastModified>{}</LastModified><ETag>{}</ETag></Contents>",
                escape(key),
                metadata.byte_count,
                metadata.modified,
                metadata.format_etag(),
            )),
        }
    }
    for prefix in common_prefixes {
        elements.push(format!(
            "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>",
            escape(prefix)
        ));
    }
    format!("<ListBucketResult>{}</ListBucketResult>", elements.concat())
}
