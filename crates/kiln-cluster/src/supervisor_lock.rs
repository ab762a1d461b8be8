//! The lock file by which commands find a machine's supervisor.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use procfs::process::{FDTarget, Process};
use rustix::process::Pid;

use crate::ClusterConfig;

fn get_lock_name(host: Option<&str>) -> String {
    format!("supervisor-{}", host.unwrap_or("all"))
}

fn get_lock_path(config: &ClusterConfig, host: Option<&str>) -> PathBuf {
    get_pid_path(config, &get_lock_name(host))
}

/// Returns the file that holds the process id of the node `name` while it runs.
pub fn get_pid_path(config: &ClusterConfig, name: &str) -> PathBuf {
    config.get_data_path(&format!("run/{name}.pid"))
}

pub(crate) fn read_pid(path: &Path) -> Option<Pid> {
    Pid::from_raw(std::fs::read_to_string(path).ok()?.parse().ok()?)
}

/// Returns the process id of the running supervisor of `host`, or of all hosts.
pub fn find_supervisor(config: &ClusterConfig, host: Option<&str>) -> Option<Pid> {
    find_lock_holder(config, host).or_else(|| find_supervisor_with_other_data(config, host))
}

fn find_lock_holder(config: &ClusterConfig, host: Option<&str>) -> Option<Pid> {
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
    let target = format!(
        "{} (deleted)",
        path.ancestors().find_map(resolve)?.display()
    );
    find_cluster_process(|process| has_open_file(process, |path| path == Path::new(&target)))
}

/// Finds the supervisor that was started from this cluster file before its `data_directory` changed.
fn find_supervisor_with_other_data(config: &ClusterConfig, host: Option<&str>) -> Option<Pid> {
    let lock_path = get_lock_path(config, host);
    let lock_path = lock_path.canonicalize().unwrap_or(lock_path);
    find_process_of_file(&config.path, host, |path| path != lock_path)
}

/// Finds the supervisor that was started from the cluster file at `config_path`, which need not parse.
pub fn find_supervisor_of_file(config_path: &Path, host: Option<&str>) -> Option<Pid> {
    find_process_of_file(config_path, host, |_| true)
}

/// Finds a process with the cluster file at `config_path`, and a lock file of `host` that `is_lock_path` accepts.
fn find_process_of_file(
    config_path: &Path,
    host: Option<&str>,
    is_lock_path: impl Fn(&Path) -> bool,
) -> Option<Pid> {
    let read_inode = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let (inode, lock_name) = (read_inode(config_path)?, get_lock_name(host) + ".pid");
    find_cluster_process(|process| {
        // A container may have another file at the same path.
        let path = read_config_path(process)
            .map(|path| format!("/proc/{}/root{}", process.pid, path.display()));
        path.is_some_and(|path| read_inode(path.as_ref()) == Some(inode))
            && has_open_file(process, |path| {
                path.ends_with(&lock_name) && is_lock_path(path)
            })
    })
}

fn iter_processes() -> impl Iterator<Item = Process> {
    procfs::process::all_processes()
        .into_iter()
        .flatten()
        .flatten()
}

fn find_cluster_process(is_match: impl Fn(&Process) -> bool) -> Option<Pid> {
    let process = iter_processes().find(|process| {
        (process.cmdline().iter().flatten()).any(|argument| argument == "cluster")
            && is_match(process)
    });
    Pid::from_raw(process?.pid)
}

fn has_open_file(process: &Process, is_match: impl Fn(&Path) -> bool) -> bool {
    (process.fd().into_iter().flatten().flatten())
        .any(|descriptor| matches!(descriptor.target, FDTarget::Path(path) if is_match(&path)))
}

/// Returns whether a process that this user may inspect has the file at `path` open.
pub fn is_file_open(path: &Path) -> bool {
    path.canonicalize().is_ok_and(|target| {
        iter_processes().any(|process| has_open_file(&process, |path| path == target))
    })
}

/// Returns the cluster file that a `kiln` process was given.
fn read_config_path(process: &Process) -> Option<PathBuf> {
    let mut arguments = (process.cmdline().ok()?.into_iter())
        .skip_while(|argument| !argument.starts_with("--config"));
    let path: OsString = match arguments.next() {
        Some(argument) => (argument.strip_prefix("--config=").map(str::to_owned))
            .or(arguments.next())?
            .into(),
        None => process.environ().ok()?.remove(OsStr::new("KILN_CONFIG"))?,
    };
    Some(process.cwd().ok()?.join(path))
}

/// Fails if the supervisor of `host` would not apply the settings of `config`.
pub fn ensure_same_file(config: &ClusterConfig, host: Option<&str>) -> Result<()> {
    let Some(pid) = find_supervisor(config, host) else {
        return Ok(());
    };
    ensure!(
        find_lock_holder(config, host).is_some(),
        "`data_directory`: the nodes run with another one; run `kiln cluster down`, move the data, then run `kiln cluster up`"
    );
    let path = Process::new(pid.as_raw_pid())
        .ok()
        .and_then(|process| read_config_path(&process));
    if let Some(Ok(running)) = path.map(|path| ClusterConfig::load_unchecked(&path)) {
        ensure!(
            running.path == config.path
                || running.compute_resolved_digest()? == config.compute_resolved_digest()?,
            "the nodes read {}, whose settings or named files differ from those of {}; change that file",
            running.path.display(),
            config.path.display()
        );
    }
    Ok(())
}

/// Fails if a supervisor on this machine runs the nodes of `host`, or of any host if it is `None`.
pub fn ensure_not_running(config: &ClusterConfig, host: Option<&str>) -> Result<()> {
    let all_hosts = config
        .get_file_topology()
        .hosts
        .iter()
        .filter(|_| host.is_none());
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
