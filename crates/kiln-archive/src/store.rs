//! Blocking, durable access to the object store.

use std::collections::HashSet;
use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ListResult, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use rayon::prelude::*;

use crate::directory_sync::sync_directory;
use crate::envelope::{decode_envelope, retry_corrupt};
use crate::error::allow_missing;
use crate::identity::Identity;
use crate::large_object::create_subdirectories;
use crate::request_pool::get_request_pool;
use crate::s3::{S3_RUNTIME, build_s3_store};
use crate::{Error, Settings};

/// A smaller difference from the store's clock is not corrected. S3 reports whole seconds.
const CLOCK_TOLERANCE_MS: i64 = 5000;
const MAX_DURABLE_DIRECTORIES: usize = 16_384;

/// A handle to the archive. Every method blocks, so call none from an async task. A write is
/// durable when it returns.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    backend: Arc<Backend>,
    identity: Arc<Identity>,
    /// The store's clock minus the local one.
    clock_offset_ms: Arc<AtomicI64>,
}

enum Backend {
    Directory {
        path: PathBuf,
        must_exist: bool,
        /// Subdirectories whose entries in their parents this handle has synced.
        durable_directories: Mutex<HashSet<PathBuf>>,
    },
    S3 {
        url: String,
    },
    Memory {
        next_id: AtomicU64,
    },
}

fn read_unix_ms() -> i64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as i64
}

/// Returns an absolute path without `..`. Its last components need not exist.
fn resolve_path(path: &std::path::Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(resolve_path(parent)?.join(name)),
        _ => path.canonicalize(),
    }
}

impl Archive {
    /// Opens the archive without accessing it. Operations fail until it is
    /// [initialized](Self::initialize).
    pub fn open(settings: &Settings) -> Result<Self, Error> {
        if let Some(s3) = &settings.s3 {
            let store =
                build_s3_store(s3).map_err(|cause| Error::InvalidSetting { key: "s3", cause })?;
            let url = format!("s3://{}/{}", s3.bucket, s3.prefix);
            return Ok(Self::new(store, Backend::S3 { url }));
        }
        let reject = |error: &dyn std::error::Error| Error::InvalidSetting {
            key: "directory",
            cause: format!("{}: {error}", settings.directory.display()),
        };
        let path = resolve_path(&settings.directory).map_err(|error| reject(&error))?;
        let prefix = Path::from_absolute_path(&path).map_err(|error| reject(&error))?;
        let store = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
        let must_exist = settings.must_exist;
        Ok(Self::new(
            store,
            Backend::Directory {
                path,
                must_exist,
                durable_directories: Mutex::default(),
            },
        ))
    }

    /// Creates an empty archive in memory, whose object ids are deterministic.
    pub fn in_memory() -> Self {
        let next_id = AtomicU64::new(1);
        Self::new(InMemory::new(), Backend::Memory { next_id })
    }

    /// Runs `request` for many `items` at once, and returns the results in the same order.
    pub fn map_concurrently<T: Sync, R: Send>(
        &self,
        items: &[T],
        request: impl Fn(&T) -> R + Sync,
    ) -> Vec<R> {
        if items.len() < 2 || matches!(*self.backend, Backend::Memory { .. }) {
            return items.iter().map(request).collect();
        }
        get_request_pool().install(|| items.par_iter().with_max_len(1).map(&request).collect())
    }

    fn new(store: impl ObjectStore, backend: Backend) -> Self {
        Self {
            store: Arc::new(store),
            backend: Arc::new(backend),
            identity: Arc::default(),
            clock_offset_ms: Arc::default(),
        }
    }

    pub(crate) fn store(&self) -> &dyn ObjectStore {
        &*self.store
    }

    pub(crate) fn identity(&self) -> &Identity {
        &self.identity
    }

    pub(crate) fn generate_id(&self) -> crate::ObjectId {
        if let Backend::Memory { next_id } = &*self.backend {
            return crate::ObjectId::new(0, next_id.fetch_add(1, Ordering::Relaxed).into());
        }
        let unix_ms = read_unix_ms() + self.clock_offset_ms.load(Ordering::Relaxed);
        crate::ObjectId::new(unix_ms.max(0) as u64, rand::random())
    }

    /// Corrects the time of later ids. `write` returns the store's time of a write that it makes.
    pub(crate) fn calibrate_clock(
        &self,
        write: impl FnOnce() -> Result<u64, Error>,
    ) -> Result<(), Error> {
        let start_ms = read_unix_ms();
        let store_ms = write()? as i64;
        let offset_ms = store_ms - store_ms.min(read_unix_ms()).max(start_ms);
        let is_wrong = offset_ms.abs() > CLOCK_TOLERANCE_MS;
        self.clock_offset_ms
            .store(if is_wrong { offset_ms } else { 0 }, Ordering::Relaxed);
        Ok(())
    }

    /// Reads an object that is one envelope.
    pub(crate) fn read_message<M: prost::Message + Default>(
        &self,
        path: &Path,
    ) -> Result<M, Error> {
        retry_corrupt(|| decode_envelope(path, &self.get_object(path)?))
    }

    /// Returns the names of the objects and prefixes directly under `prefix`.
    pub(crate) fn list_names(
        &self,
        prefix: &Path,
    ) -> Result<impl Iterator<Item = String> + use<>, Error> {
        let listing = self.list_children(prefix)?;
        let objects = listing.objects.into_iter().map(|object| object.location);
        let paths = objects.chain(listing.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)))
    }

    pub(crate) fn put_object(&self, path: &Path, payload: PutPayload) -> Result<(), Error> {
        self.create_parent_directories(path)?;
        self.run_operation(self.store.put(path, payload))?;
        self.sync_ancestor_entries(path)
    }

    /// Returns `false`, and changes nothing, if the object exists.
    pub(crate) fn put_if_absent(&self, path: &Path, payload: PutPayload) -> Result<bool, Error> {
        self.create_parent_directories(path)?;
        let is_stored =
            self.run_operation(self.put_conditionally(path, payload, PutMode::Create))?;
        self.sync_ancestor_entries(path).map(|()| is_stored)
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
        let range = range.start as u64..range.end as u64;
        self.run_operation(async {
            match self.store.get_range(path, range.clone()).await {
                // A store refuses a range that starts after the end.
                Err(object_store::Error::Generic { .. })
                    if self.store.head(path).await?.size <= range.start =>
                {
                    Ok(Bytes::new())
                }
                result => result,
            }
        })
    }

    pub(crate) fn get_modified_unix_ms(&self, path: &Path) -> Result<u64, Error> {
        Ok(self
            .run_operation(self.store.head(path))?
            .last_modified
            .timestamp_millis()
            .max(0) as u64)
    }

    /// Sends its requests concurrently, and checks the archive's identity as a listing does.
    pub(crate) fn has_any_object(&self, paths: &[Path]) -> Result<bool, Error> {
        let requests = paths.iter().map(|path| async {
            match self.store.head(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                result => result.map(|_| true),
            }
        });
        let results = self.run_operation(futures::future::try_join_all(requests))?;
        Ok(results.contains(&true))
    }

    /// Omits hidden files, which only other programs create, such as file managers, `rsync` and NFS.
    pub(crate) fn list_children(&self, prefix: &Path) -> Result<ListResult, Error> {
        let is_visible = |path: &Path| path.filename().is_some_and(|name| !name.starts_with('.'));
        let mut listing = self.run_operation(self.store.list_with_delimiter(Some(prefix)))?;
        listing.common_prefixes.retain(is_visible);
        listing
            .objects
            .retain(|object| is_visible(&object.location));
        Ok(listing)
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
        if let Some(directory) = self.get_directory() {
            // A file system has no compare-and-swap, so updates hold a lock.
            let lock = File::options()
                .write(true)
                .open(directory.join(crate::identity::MARKER_PATH))?;
            lock.lock()?;
            let content = update(self.get_object(path)?)?;
            return self.put_large_object(path, content.len(), |writer| {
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
    pub(crate) async fn put_conditionally(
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
            Backend::Directory { path, .. } => Some(path),
            _ => None,
        }
    }

    /// Makes an object durable that another process has published but may not have synced yet.
    pub(crate) fn sync_parent_directory(&self, path: &Path) -> Result<(), Error> {
        if let Some(directory) = self.get_directory()
            && let Some(parent) = directory.join(path.as_ref()).parent()
        {
            sync_directory(parent)?;
        }
        self.sync_ancestor_entries(path)
    }

    /// `object_store` would sync each directory that it creates, and [`Self::sync_ancestor_entries`] again.
    fn create_parent_directories(&self, path: &Path) -> Result<(), Error> {
        if let Backend::Directory {
            path: root,
            durable_directories,
            ..
        } = &*self.backend
            && let Some(parent) = root.join(path.as_ref()).parent()
            && !parent.exists()
        {
            self.check_identity()?;
            // A directory that was deleted needs its sync again.
            for directory in parent.ancestors().take_while(|path| !path.exists()) {
                (durable_directories.lock().expect("no holder panics")).remove(directory);
            }
            create_subdirectories(root, parent)?;
        }
        Ok(())
    }

    /// Makes the directories above an object durable, which another process may just have created.
    fn sync_ancestor_entries(&self, path: &Path) -> Result<(), Error> {
        let Backend::Directory {
            path: root,
            durable_directories,
            ..
        } = &*self.backend
        else {
            return Ok(());
        };
        let lock = || durable_directories.lock().expect("no holder panics");
        let path = root.join(path.as_ref());
        crate::ownership::assign_archive_owner(root, &path)?;
        let directories = path.ancestors().skip(1).take_while(|path| path != root);
        for (directory, parent) in directories.zip(path.ancestors().skip(2)) {
            if !lock().contains(directory) {
                sync_directory(parent)?;
                let mut directories = lock();
                if directories.len() == MAX_DURABLE_DIRECTORIES {
                    directories.clear();
                }
                directories.insert(directory.to_owned());
            }
        }
        Ok(())
    }

    /// Accepts a result, and above all an absence, only from the expected archive.
    pub(crate) fn run_operation<T>(
        &self,
        operation: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        self.check_identity_if_due()?;
        let result = self.block_on(operation);
        if !self.is_s3() || matches!(result, Err(object_store::Error::NotFound { .. })) {
            self.check_identity()?;
        }
        Ok(result?)
    }

    pub(crate) fn must_exist(&self) -> bool {
        matches!(
            *self.backend,
            Backend::Directory {
                must_exist: true,
                ..
            }
        )
    }

    pub(crate) fn is_s3(&self) -> bool {
        matches!(*self.backend, Backend::S3 { .. })
    }

    pub(crate) fn format_location(&self) -> String {
        match &*self.backend {
            Backend::Directory { path, .. } => path.display().to_string(),
            Backend::S3 { url, .. } => url.clone(),
            Backend::Memory { .. } => "memory".to_owned(),
        }
    }

    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        match *self.backend {
            Backend::S3 { .. } => S3_RUNTIME.block_on(future),
            // Outside a Tokio runtime, `object_store` does file I/O on the calling thread.
            Backend::Directory { .. } => futures::executor::block_on(future),
            // It never waits, so it needs no executor, and the caller may be inside one.
            Backend::Memory { .. } => {
                let mut future = std::pin::pin!(future);
                loop {
                    if let Some(output) = futures::FutureExt::now_or_never(&mut future) {
                        return output;
                    }
                }
            }
        }
    }
}
