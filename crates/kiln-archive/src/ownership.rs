//! Keeps what a command writes as root accessible to the nodes' user.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use crate::identity::ID_PATH;

const ROOT_USER_ID: u32 = 0;

/// Gives `path` to the owner of `reference`, if root has created it.
pub fn copy_owner(reference: &Path, path: &Path) -> io::Result<()> {
    let (own, expected) = (fs::symlink_metadata(path)?, fs::metadata(reference)?);
    // A hard link may lead to any of root's files.
    if own.uid() == ROOT_USER_ID
        && expected.uid() != ROOT_USER_ID
        && (own.is_dir() || own.nlink() == 1)
    {
        lchown(path, Some(expected.uid()), Some(expected.gid()))?;
    }
    Ok(())
}

/// Gives `path` and its directories to the user who initialized the archive in `root`.
pub(crate) fn assign_archive_owner(root: &Path, path: &Path) -> io::Result<()> {
    let id_path = root.join(ID_PATH);
    if fs::metadata(&id_path)?.uid() == ROOT_USER_ID {
        return Ok(());
    }
    let mut paths = Vec::from_iter(path.ancestors().take_while(|path| *path != root));
    paths.push(&id_path);
    for pair in paths.windows(2).rev() {
        match copy_owner(pair[1], pair[0]) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => break,
            result => result?,
        }
    }
    Ok(())
}
