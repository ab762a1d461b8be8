//! Files that the nodes of a host share with commands, which root may run.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::Path;

const ROOT_USER_ID: u32 = 0;

/// Gives `path` to the owner of its directory, if root has created it.
pub(crate) fn inherit_owner(path: &Path) -> io::Result<()> {
    let (own, parent) = (
        fs::symlink_metadata(path)?,
        fs::metadata(path.with_file_name("."))?,
    );
    // A hard link may lead to any of root's files.
    if own.uid() == ROOT_USER_ID
        && parent.uid() != ROOT_USER_ID
        && (own.is_dir() || own.nlink() == 1)
    {
        lchown(path, Some(parent.uid()), Some(parent.gid()))?;
    }
    Ok(())
}

/// Creates `path` and its missing ancestors, readable only by the owner of the first that exists.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|ancestor| !ancestor.exists()));
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    missing.into_iter().rev().try_for_each(inherit_owner)
}
