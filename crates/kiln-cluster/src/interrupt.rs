//! Removes temporary clusters when the command is interrupted.

use std::path::PathBuf;
use std::sync::{Mutex, PoisonError, Weak};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::Supervisor;

static CLUSTERS: Mutex<Vec<(Weak<Supervisor>, PathBuf)>> = Mutex::new(Vec::new());

/// Makes SIGINT, SIGTERM and SIGHUP kill the nodes of `supervisor`, delete `directory` and exit.
pub(crate) fn clean_up_on_interrupt(
    supervisor: Weak<Supervisor>,
    directory: PathBuf,
) -> std::io::Result<()> {
    let mut clusters = CLUSTERS.lock().unwrap_or_else(PoisonError::into_inner);
    if clusters.is_empty() {
        let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM, SIGHUP])?;
        // A release build aborts on a panic, without running destructors. The nodes end with it.
        if cfg!(panic = "abort") {
            let next_hook = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                CLUSTERS
                    .try_lock()
                    .iter()
                    .for_each(|clusters| remove_directories(clusters));
                next_hook(panic);
            }));
        }
        std::thread::spawn(move || {
            let signal = signals.forever().next().unwrap_or(SIGTERM);
            let clusters = CLUSTERS.lock().unwrap_or_else(PoisonError::into_inner);
            let supervisors: Vec<_> = clusters
                .iter()
                .filter_map(|(supervisor, _)| supervisor.upgrade())
                .collect();
            supervisors
                .iter()
                .for_each(|supervisor| supervisor.kill_all_nodes());
            // Holding the locks keeps other threads from starting nodes until the exit.
            let _states: Vec<_> = supervisors
                .iter()
                .map(|supervisor| supervisor.lock_state())
                .collect();
            remove_directories(&clusters);
            std::process::exit(128 + signal);
        });
    }
    clusters.push((supervisor, directory));
    Ok(())
}

fn remove_directories(clusters: &[(Weak<Supervisor>, PathBuf)]) {
    for (_, directory) in clusters {
        let _ = std::fs::remove_dir_all(directory);
    }
}
