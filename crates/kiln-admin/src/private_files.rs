//! Files that the nodes of a host share with commands, which root may run.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Gives `path` to the owner of its directory, if root has created it.
pub(crate) fn inherit_owner(path: &Path) -> io::Result<()> {
    kiln_archive::copy_owner(&path.with_file_name("."), path)
}

/// Durably creates `path` and its missing ancestors, readable only by the owner of the first that exists.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|ancestor| !ancestor.exists()));
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&path)?;
    missing.into_iter().rev().try_for_each(|directory| {
        inherit_owner(directory)?;
        File::open(directory.with_file_name("."))?.sync_all()
    })
}

/// Returns the names without a dot, which excludes temporary files. A missing `directory` is empty.
pub(crate) fn list_file_names(directory: &Path) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(names),
        entries => entries?,
    };
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        names.extend((!name.contains('.')).then_some(name));
    }
    Ok(names)
}

/// Replaces a file atomically and durably.
pub(crate) fn write_file(directory: &Path, name: &str, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    inherit_owner(file.path())?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    File::open(directory)?.sync_all()
}
