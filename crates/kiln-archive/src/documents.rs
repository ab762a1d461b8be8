//! Named documents. Version 0.1 stored JSON objects without an envelope, and those stay readable.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;

use crate::envelope::{build_corrupt_error, decode_envelope, encode_envelope, retry_corrupt};
use crate::error::allow_missing;
use crate::{Archive, Error};

pub(crate) const DOCUMENTS: &str = "documents";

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
        if self.put_if_absent(&path, encode_envelope(&content).into())? {
            return Ok(content);
        }
        self.sync_parent_directory(&path)?;
        self.read_document_at(&path)
    }

    /// Returns a document, or `None` if it does not exist.
    pub fn read_document(&self, collection: &str, name: &str) -> Result<Option<Bytes>, Error> {
        allow_missing(self.read_document_at(&build_document_path(collection, name)))
    }

    /// Stores `content` whether or not the document exists. For documents with one writer.
    pub fn replace_document(
        &self,
        collection: &str,
        name: &str,
        content: Bytes,
    ) -> Result<(), Error> {
        self.put_object(
            &build_document_path(collection, name),
            encode_envelope(&content).into(),
        )
    }

    /// Returns the names of the documents in `collection`.
    pub fn list_documents(&self, collection: &str) -> Result<Vec<String>, Error> {
        Ok(self
            .list_names(&Path::from_iter([DOCUMENTS, collection]))?
            .collect())
    }

    /// Returns the first `max_count` names in `collection`, in order. It reads neither metadata nor further pages.
    pub(crate) fn list_first_documents(
        &self,
        collection: &str,
        max_count: usize,
    ) -> Result<Vec<String>, Error> {
        let prefix = Path::from_iter([DOCUMENTS, collection]);
        let mut names = Vec::new();
        if let Some(directory) = self.get_directory() {
            match std::fs::read_dir(directory.join(prefix.as_ref())) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                entries => {
                    for entry in entries? {
                        names.extend(entry?.file_name().into_string());
                    }
                }
            }
            self.check_identity()?;
            // `object_store` stages a write under the object's name, a `#` and a number.
            names.retain(|name| !name.starts_with('.') && !name.contains('#'));
        } else {
            let objects = self.store().list(Some(&prefix)).take(max_count);
            let objects: Vec<_> = self.run_operation(objects.try_collect())?;
            names.extend(
                objects
                    .iter()
                    .filter_map(|object| Some(object.location.filename()?.to_owned())),
            );
        }
        names.sort_unstable();
        names.truncate(max_count);
        Ok(names)
    }

    /// Deletes a document if it exists.
    pub fn delete_document(&self, collection: &str, name: &str) -> Result<(), Error> {
        self.delete_object(&build_document_path(collection, name))
    }

    pub(crate) fn read_document_at(&self, path: &Path) -> Result<Bytes, Error> {
        retry_corrupt(|| match self.get_object(path)? {
            json if json.starts_with(b"{") => {
                match serde_json::from_slice::<serde::de::IgnoredAny>(&json) {
                    Ok(_) => Ok(json),
                    Err(error) => Err(build_corrupt_error(path, error)),
                }
            }
            envelope => decode_envelope(path, &envelope),
        })
    }
}

fn build_document_path(collection: &str, name: &str) -> Path {
    Path::from_iter([DOCUMENTS, collection, name])
}
