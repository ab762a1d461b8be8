//! Syncs of a directory archive's directories. ext4 hides a missing one, so tests observe them here.

use std::fs::File;
use std::io;
use std::path::Path;

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED_PATHS.with_borrow_mut(|paths| paths.push(path.to_owned()));
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::path::PathBuf;

    use object_store::path::Path;

    use crate::{Archive, Error, Settings};

    thread_local! {
        pub static SYNCED_PATHS: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
    }

    type Write = fn(&Archive, &Path) -> Result<(), Error>;

    #[test]
    fn directory_that_is_created_again_is_synced_again() {
        let root = tempfile::tempdir().unwrap();
        let settings = Settings {
            directory: root.path().join("archive"),
            ..Default::default()
        };
        let archive = Archive::create(&settings).unwrap();
        let calls = archive.get_directory().unwrap().join("calls");
        for _ in 0..2 {
            SYNCED_PATHS.take();
            (archive.put_object(&"calls/1/object".into(), "content".into())).unwrap();
            assert!(SYNCED_PATHS.take().contains(&calls));
            std::fs::remove_dir_all(calls.join("1")).unwrap();
        }
    }

    #[test]
    fn writes_sync_the_directories_that_another_process_has_created() {
        let writes: [Write; 4] = [
            |archive, path| archive.put_object(path, "content".into()),
            |archive, path| archive.put_if_absent(path, "content".into()).map(drop),
            |archive, path| archive.put_large_object(path, 0, |_| Ok(Default::default())),
            |archive, path| archive.sync_parent_directory(path),
        ];
        for (index, write) in writes.into_iter().enumerate() {
            let root = tempfile::tempdir().unwrap();
            let settings = Settings {
                directory: root.path().join("archive"),
                ..Default::default()
            };
            let archive = Archive::create(&settings).unwrap();
            let directory = archive.get_directory().unwrap();
            std::fs::create_dir_all(directory.join("calls/1")).unwrap();
            SYNCED_PATHS.take();
            write(&archive, &"calls/1/object".into()).unwrap();
            let synced_paths = SYNCED_PATHS.take();
            for path in [directory.to_owned(), directory.join("calls")] {
                assert!(
                    synced_paths.contains(&path),
                    "write {index} does not sync {path:?}"
                );
            }
        }
    }
}
