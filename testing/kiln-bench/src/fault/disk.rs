//! Faults of the replicas' disks and of the archive's directory.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use kiln_cluster::LocalCluster;
use rustix::fs::{CWD, RenameFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, FsPickFlags, MountAttrFlags};
use rustix::process::Signal;

const MEMORY_DISK_BYTES: u64 = 64 << 30;

/// A `tmpfs` that only one replica uses, so that filling it affects nothing else. It has no mount
/// point, and ends with the last process that has it open.
pub(super) struct MemoryDisk(OwnedFd);

impl MemoryDisk {
    /// Creates the file system, and a symbolic link to it at `path`.
    pub fn create(path: &Path) -> Result<Self> {
        let context = mount::fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)
            .context("`fill_disk` cannot create a tmpfs; run as root or under `unshare -rm`")?;
        mount::fsconfig_set_string(&context, "size", MEMORY_DISK_BYTES.to_string())?;
        mount::fsconfig_set_string(&context, "mode", "700")?;
        mount::fsconfig_create(&context)?;
        let root = mount::fsmount(
            &context,
            FsMountFlags::FSMOUNT_CLOEXEC,
            MountAttrFlags::empty(),
        )?;
        let target = format!("/proc/{}/fd/{}", std::process::id(), root.as_raw_fd());
        std::os::unix::fs::symlink(target, path)?;
        Ok(Self(root))
    }

    /// Shrinks the file system until `free_bytes` are free.
    pub fn limit_free_space(&self, free_bytes: u64) -> Result<()> {
        let statistics = rustix::fs::fstatvfs(&self.0)?;
        let used_bytes = (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize;
        // The kernel refuses a size below the usage, which may have grown since the reading.
        self.set_size(used_bytes + free_bytes.max(1 << 20))
    }

    pub fn restore_size(&self) -> Result<()> {
        self.set_size(MEMORY_DISK_BYTES)
    }

    fn set_size(&self, size_bytes: u64) -> Result<()> {
        let flags = FsPickFlags::FSPICK_CLOEXEC | FsPickFlags::FSPICK_EMPTY_PATH;
        let context = mount::fspick(&self.0, "", flags)?;
        mount::fsconfig_set_string(&context, "size", size_bytes.to_string())?;
        Ok(mount::fsconfig_reconfigure(&context)?)
    }
}

/// Returns the bytes that the replica `pid` has written to its busier journal, that of the entries.
pub(super) fn read_journal_bytes(pid: u32) -> Result<f64> {
    let threads = procfs::process::Process::new(pid as i32)?
        .tasks()?
        .flatten();
    let byte_count = threads
        .filter(|thread| thread.stat().is_ok_and(|stat| stat.comm == "journal-write"))
        .filter_map(|thread| Some(thread.io().ok()?.wchar))
        .max();
    Ok(byte_count.context("`throttle_disk` needs the kernel's I/O accounting")? as f64)
}

/// Swaps the archive's directory with a plain file while `wait` runs, so that every request fails.
pub(super) fn disconnect_archive(cluster: &LocalCluster, wait: impl FnOnce()) -> Result<()> {
    let settings = cluster.cluster.config.load_archive_settings()?;
    ensure!(
        settings.s3.is_none(),
        "only an archive in a directory can be disconnected"
    );
    let directory = &settings.directory;
    let placeholder = directory.with_extension("disconnected");
    std::fs::File::create_new(&placeholder).context("the archive is already disconnected")?;
    let swap_paths =
        || rustix::fs::renameat_with(CWD, directory, CWD, &placeholder, RenameFlags::EXCHANGE);
    swap_paths()?;
    wait();
    swap_paths()?;
    Ok(std::fs::remove_file(&placeholder)?)
}

/// Copies a node's data directory as it is at one instant. The node is paused only for the files
/// that changed during a first pass.
pub(super) fn copy_disk(cluster: &LocalCluster, name: &str, destination: &Path) -> Result<()> {
    let source = cluster.cluster.config.get_data_path(name);
    // File times come from a coarse clock.
    let first_pass_start = SystemTime::now() - Duration::from_millis(100);
    // The first pass fails if the node deletes a file meanwhile; the second copies what is missing.
    let _ = synchronize_directory(&source, destination, first_pass_start);
    let names = [name.to_owned()];
    cluster.supervisor.signal_nodes(&names, Signal::STOP);
    let result = synchronize_directory(&source, destination, first_pass_start);
    cluster.supervisor.signal_nodes(&names, Signal::CONT);
    result.with_context(|| format!("cannot copy {}", source.display()))
}

/// Makes `destination` equal to `source`, assuming that copies of files older than `modified_since` are current.
fn synchronize_directory(
    source: &Path,
    destination: &Path,
    modified_since: SystemTime,
) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let copy = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir_all(copy)?;
        } else if !copy.exists() || entry.metadata()?.modified()? >= modified_since {
            std::fs::copy(entry.path(), copy)?;
        }
    }
    for entry in walkdir::WalkDir::new(destination) {
        let entry = entry?;
        if entry.file_type().is_file()
            && !source
                .join(entry.path().strip_prefix(destination)?)
                .exists()
        {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
