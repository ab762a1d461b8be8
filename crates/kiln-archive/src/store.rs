//! Blocking, durable access to the object store.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};

use crate::error::allow_missing;
use crate::large_object::STAGING_PATH;
use crate::s3::{S3_RUNTIME, build_s3_store};
use crate::{Error, Settings};

/// An object whose presence shows that a prefix is an archive or that a directory is mounted.
const MARKER_PATH: &str = "kiln-archive";

/// A handle to the archive. Every method blocks, so call none from an async task. A write is
/// durable when it returns.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    backend: Arc<Backend>,
}

enum Backend {
    Directory(PathBuf),
    S3 { url: String, has_marker: AtomicBool },
    Memory { next_id: AtomicU64 },
}

impl Archive {
    /// Opens the archive. An S3 server is not contacted until the first operation.
    pub fn open(settings: &Settings) -> Result<Self, Error> {
        match &settings.s3 {
            Some(s3) => {
                let store = build_s3_store(s3)
                    .map_err(|cause| Error::InvalidSetting { key: "s3", cause })?;
                let has_marker = AtomicBool::new(false);
                let url = format!("s3://{}/{}", s3.bucket, s3.prefix);
                Ok(Self::new(store, Backend::S3 { url, has_marker }))
            }
            None if settings.must_exist
                && !settings.directory.join(MARKER_PATH).try_exists()? =>
            {
                let directory = settings.directory.display();
                Err(Error::InvalidSetting {
                    key: "directory",
                    cause: format!(
                        "{directory} has no {MARKER_PATH} file; mount the directory, or for a new archive run `touch {directory}/{MARKER_PATH}`"
                    ),
                })
            }
            None => {
                Self::open_directory(&settings.directory).map_err(|error| Error::InvalidSetting {
                    key: "directory",
                    cause: format!("{}: {error}", settings.directory.display()),
                })
            }
        }
    }

    /// Creates an empty archive in memory, whose object ids are deterministic.
    pub fn in_memory() -> Self {
        Self::new(
            InMemory::new(),
            Backend::Memory {
                next_id: AtomicU64::new(1),
            },
        )
    }

    fn new(store: impl ObjectStore, backend: Backend) -> Self {
        Self {
            store: Arc::new(store),
            backend: Arc::new(backend),
        }
    }

    fn open_directory(directory: &std::path::Path) -> Result<Self, Error> {
        let directory = std::path::absolute(directory)?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        for path in directory.ancestors().take(missing_count + 1) {
            File::open(path)?.sync_all()?;
        }
        fs::create_dir_all(directory.join(STAGING_PATH))?;
        let store = LocalFileSystem::new_with_prefix(&directory)?.with_fsync(true);
        let archive = Self::new(store, Backend::Directory(directory));
        archive.put_marker()?;
        Ok(archive)
    }

    pub(crate) fn generate_id(&self) -> crate::ObjectId {
        let (unix_ms, random) = match &*self.backend {
            Backend::Memory { next_id } => (0, next_id.fetch_add(1, Ordering::Relaxed).into()),
            _ => (
                SystemTime::UNIX_EPOCH
                    .elapsed()
                    .unwrap_or_default()
                    .as_millis() as u64,
                rand::random(),
            ),
        };
        crate::ObjectId::new(unix_ms, random)
    }

    pub(crate) fn put_object(&self, path: &Path, payload: PutPayload) -> Result<(), Error> {
        self.run_operation(self.store.put(path, payload)).map(drop)
    }

    /// Returns `false`, and changes nothing, if the object exists.
    pub(crate) fn put_if_absent(&self, path: &Path, payload: PutPayload) -> Result<bool, Error> {
        self.run_operation(self.put_conditionally(path, payload, PutMode::Create))
    }

    pub(crate) fn get_object(&self, path: &Path) -> Result<Bytes, Error> {
        self.run_operation(async { self.store.get(path).await?.bytes().await })
    }

    /// The result is shorter than `range` if the object ends first.
    pub(crate) fn get_range(
        &self,
        path: &Path,
        range: std::ops::Range<usize>,
    ) -> Result<Bytes, Error> {
        self.run_operation(
            self.store
                .get_range(path, range.start as u64..range.end as u64),
        )
    }

    pub(crate) fn get_modified_unix_ms(&self, path: &Path) -> Result<u64, Error> {
        Ok(self
            .run_operation(self.store.head(path))?
            .last_modified
            .timestamp_millis()
            .max(0) as u64)
    }

    pub(crate) fn list_children(&self, prefix: &Path) -> Result<ListResult, Error> {
        self.run_operation(self.store.list_with_delimiter(Some(prefix)))
    }

    pub(crate) fn delete_object(&self, path: &Path) -> Result<(), Error> {
        allow_missing(self.run_operation(self.store.delete(path))).map(drop)
    }

    /// Replaces an object with `update` of its content, without losing a concurrent update.
    pub(crate) fn update_object(
        &self,
        path: &Path,
        update: impl Fn(Bytes) -> Result<Bytes, Error>,
    ) -> Result<(), Error> {
        if let Backend::Directory(directory) = &*self.backend {
            // A file system has no compare-and-swap, so updates hold a lock.
            let lock = File::options()
                .write(true)
                .open(directory.join(MARKER_PATH))?;
            lock.lock()?;
            let content = update(self.get_object(path)?)?;
            return self.put_large_object(path, |writer| {
                writer.write_all(&content).map(|()| Bytes::new())
            });
        }
        // Each failed attempt means that another update succeeded.
        loop {
            let object = self.run_operation(self.store.get(path))?;
            let version = UpdateVersion {
                e_tag: object.meta.e_tag.clone(),
                version: object.meta.version.clone(),
            };
            let content = update(self.run_operation(object.bytes())?)?;
            if self.run_operation(self.put_conditionally(
                path,
                content.into(),
                PutMode::Update(version),
            ))? {
                return Ok(());
            }
        }
    }

    /// Returns whether the condition of `mode` held.
    async fn put_conditionally(
        &self,
        path: &Path,
        payload: PutPayload,
        mode: PutMode,
    ) -> object_store::Result<bool> {
        use object_store::Error::{AlreadyExists, Precondition};
        match self.store.put_opts(path, payload, mode.into()).await {
            Ok(_) => Ok(true),
            // S3 also reports a conflict with a concurrent write, which may yet fail.
            Err(AlreadyExists { .. } | Precondition { .. }) => {
                self.store.head(path).await.map(|_| false)
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) fn get_directory(&self) -> Option<&std::path::Path> {
        match &*self.backend {
            Backend::Directory(directory) => Some(directory),
            _ => None,
        }
    }

    /// Makes an object durable that another process has published but may not have synced yet.
    pub(crate) fn sync_parent_directory(&self, path: &Path) -> Result<(), Error> {
        if let Backend::Directory(directory) = &*self.backend
            && let Some(parent) = directory.join(path.as_ref()).parent()
        {
            File::open(parent)?.sync_all()?;
        }
        Ok(())
    }

    /// Checks the marker: a wrong prefix, a missing bucket or an unmounted directory must not read
    /// as an empty archive, or an archived call would appear to have no tombstone.
    fn run_operation<T>(
        &self,
        operation: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        match &*self.backend {
            Backend::S3 { has_marker, .. } if has_marker.load(Ordering::Relaxed) => {}
            _ => self.check_marker()?,
        }
        let result = self.block_on(operation);
        if let Err(object_store::Error::NotFound { .. }) = result {
            self.check_marker()?;
        }
        Ok(result?)
    }

    pub(crate) fn check_marker(&self) -> Result<(), Error> {
        let exists = match &*self.backend {
            Backend::Directory(directory) => directory.join(MARKER_PATH).try_exists()?,
            Backend::S3 { has_marker, .. } => {
                let result = self.block_on(self.store.head(&MARKER_PATH.into()));
                let exists = allow_missing(result.map_err(Error::from))?.is_some();
                has_marker.store(exists, Ordering::Relaxed);
                exists
            }
            Backend::Memory { .. } => true,
        };
        if exists {
            Ok(())
        } else {
            Err(Error::MissingMarker(self.format_location()))
        }
    }

    pub(crate) fn is_s3(&self) -> bool {
        matches!(*self.backend, Backend::S3 { .. })
    }

    pub(crate) fn format_location(&self) -> String {
        match &*self.backend {
            Backend::Directory(directory) => directory.display().to_string(),
            Backend::S3 { url, .. } => url.clone(),
            Backend::Memory { .. } => "memory".to_owned(),
        }
    }

    /// Creates the marker. A second creation must fail, or the store would overwrite tombstones.
    pub(crate) fn put_marker(&self) -> Result<(), Error> {
        let create_marker = || {
            self.block_on(self.put_conditionally(
                &MARKER_PATH.into(),
                "Kiln call archive\n".into(),
                PutMode::Create,
            ))
            .map_err(|error| Error::Unavailable(error.to_string()))
        };
        if create_marker()? && create_marker()? {
            return Err(Error::Unavailable(
                "the server ignores `If-None-Match` on PUT".to_owned(),
            ));
        }
        Ok(())
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        match *self.backend {
            Backend::S3 { .. } => S3_RUNTIME.block_on(future),
            // Outside a Tokio runtime, `object_store` does file I/O on the calling thread.
            _ => futures::executor::block_on(future),
        }
    }
}
