//! Named, write-once documents.

use bytes::Bytes;
use object_store::path::Path;

use crate::error::allow_missing;
use crate::{Archive, Error};

const DOCUMENTS: &str = "documents";

impl Archive {
    /// Stores `content` unless the document exists, and returns the content that is stored.
    /// Of several concurrent writers, all get the same result.
    pub fn put_document(
        &self,
        collection: &str,
        name: &str,
        content: Bytes,
    ) -> Result<Bytes, Error> {
        let path = Path::from_iter([DOCUMENTS, collection, name]);
        if self.put_if_absent(&path, content.clone().into())? {
            return Ok(content);
        }
        self.sync_parent_directory(&path)?;
        self.get_object(&path)
    }

    /// Returns a document, or `None` if it does not exist.
    pub fn read_document(&self, collection: &str, name: &str) -> Result<Option<Bytes>, Error> {
        allow_missing(self.get_object(&Path::from_iter([DOCUMENTS, collection, name])))
    }
}
