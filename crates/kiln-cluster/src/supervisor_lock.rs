//! The lock file by which commands find a machine's supervisor.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use procfs::process::{FDTarget, Process};
use rustix::process::Pid;

use crate::ClusterConfig;

fn get_lock_path(config: &ClusterConfig, host: Option<&str>) -> PathBuf {
    get_pid_path(config, &format!("supervisor-{}", host.unwrap_or("all")))
}

pub(crate) fn get_pid_path(config: &ClusterConfig, name: &str) -> PathBuf {
    config.get_data_path(&format!("run/{name}.pid"))
}

pub(crate) fn read_pid(path: &Path) -> Option<Pid> {
    Pid::from_raw(std::fs::read_to_string(path).ok()?.parse().ok()?)
}

/// Returns the process id of the running supervisor of `host`, or of all hosts.
pub fn find_supervisor(config: &ClusterConfig, host: Option<&str>) -> Option<Pid> {
    let path = get_lock_path(config, host);
    match File::open(&path) {
        Ok(file) => file.try_lock_shared().err().and_then(|_| read_pid(&path)),
        Err(_) => find_holder_of_deleted_file(&path),
    }
}

/// Returns the names of this process's environment variables that the supervisor of `host` lacks.
pub fn list_uninherited_variables(config: &ClusterConfig, host: Option<&str>) -> Vec<OsString> {
    let read_environment = |pid: Pid| Process::new(pid.as_raw_pid()).ok()?.environ().ok();
    let Some(environment) = find_supervisor(config, host).and_then(read_environment) else {
        return Vec::new();
    };
    let names = std::env::vars_os().map(|(name, _)| name);
    names
        .filter(|name| !environment.contains_key(name))
        .collect()
}

/// Finds the `kiln cluster run` process that still has the deleted file at `path` open.
fn find_holder_of_deleted_file(path: &Path) -> Option<Pid> {
    let resolve = |ancestor: &Path| {
        Some(
            ancestor
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(ancestor).ok()?),
        )
    };
    let target = FDTarget::Path(
        format!(
            "{} (deleted)",
            path.ancestors().find_map(resolve)?.display()
        )
        .into(),
    );
    let is_holder = |process: &Process| {
        process
            .cmdline()
            .is_ok_and(|arguments| arguments.iter().any(|argument| argument == "cluster"))
            && process
                .fd()
                .into_iter()
                .flatten()
                .flatten()
                .any(|descriptor| descriptor.target == target)
    };
    Pid::from_raw(
        procfs::process::all_processes()
            .ok()?
            .flatten()
            .find(is_holder)?
            .pid,
    )
}

/// Fails if a supervisor on this machine runs the nodes of `host`, or of any host if it is `None`.
pub fn ensure_not_running(config: &ClusterConfig, host: Option<&str>) -> Result<()> {
    let all_hosts = config.file.hosts.iter().filter(|_| host.is_none());
    let all_hosts = all_hosts.map(|entry| Some(entry.name.as_str()));
    for candidate in all_hosts.chain([host, None]) {
        ensure!(
            find_supervisor(config, candidate).is_none(),
            "the cluster of {} is already running, {}",
            config.path.display(),
            candidate.map_or("without --host".to_owned(), |name| format!(
                "with --host {name}"
            ))
        );
    }
    Ok(())
}

/// Registers this process as the supervisor of `host` until the file is closed.
pub(crate) fn acquire_lock(config: &ClusterConfig, host: Option<&str>) -> Result<File> {
    ensure_not_running(config, host)?;
    let mut lock = File::options()
        .append(true)
        .create(true)
        .open(get_lock_path(config, host))?;
    lock.lock()?;
    lock.set_len(0)?;
    lock.write_all(std::process::id().to_string().as_bytes())?;
    Ok(lock)
}
