//! Named documents.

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
        let path = build_document_path(collection, name);
        if self.put_if_absent(&path, content.clone().into())? {
            return Ok(content);
        }
        self.sync_parent_directory(&path)?;
        self.get_object(&path)
    }

    /// Returns a document, or `None` if it does not exist.
    pub fn read_document(&self, collection: &str, name: &str) -> Result<Option<Bytes>, Error> {
        allow_missing(self.get_object(&build_document_path(collection, name)))
    }

    /// Stores `content` whether or not the document exists. For documents with one writer.
    pub fn replace_document(
        &self,
        collection: &str,
        name: &str,
        content: Bytes,
    ) -> Result<(), Error> {
        self.put_object(&build_document_path(collection, name), content.into())
    }

    /// Deletes a document if it exists.
    pub fn delete_document(&self, collection: &str, name: &str) -> Result<(), Error> {
        self.delete_object(&build_document_path(collection, name))
    }
}

fn build_document_path(collection: &str, name: &str) -> Path {
    Path::from_iter([DOCUMENTS, collection, name])
}
