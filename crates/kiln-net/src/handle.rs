//! Access to a node from other threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use kiln_protocol::node::{Member, NodeStatus, Problem};

/// A certificate is reported this long before it expires.
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(14 * 24);

/// A cheap, thread-safe reference to a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct NodeHandle {
    pub(crate) waker: Arc<mio::Waker>,
    pub(crate) is_draining: Arc<AtomicBool>,
    pub(crate) status: Arc<Mutex<NodeStatus>>,
    pub(crate) new_seeds: Sender<Vec<Member>>,
    pub(crate) certificate_expiry: Option<SystemTime>,
}

impl NodeHandle {
    /// Makes the node's current or next `poll` return.
    pub fn wake(&self) {
        // A write to an eventfd fails only if the descriptor is invalid, and `waker` owns it.
        let _ = self.waker.wake();
    }

    /// Asks the node to finish or hand over its work and exit, as SIGTERM does.
    pub fn request_drain(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        self.wake();
    }

    /// Returns whether a drain has been requested.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// Returns the status that the node last published. A node that is draining, or whose
    /// certificate has expired, is never ready.
    pub fn get_status(&self) -> NodeStatus {
        let mut status = self.lock_status().clone();
        status.is_draining = self.is_draining();
        status.is_ready &= !status.is_draining;
        status.total_cpu_us = Some(crate::read_cpu_us());
        if let Some(expiry) = self.certificate_expiry {
            let remaining = expiry.duration_since(SystemTime::now()).unwrap_or_default();
            status.is_ready &= !remaining.is_zero();
            if remaining < EXPIRY_WARNING_PERIOD {
                status.problems.push(Problem {
                    kind: "certificate_expiring".to_owned(),
                    subject: "node.pem".to_owned(),
                    detail: format!(
                        "the certificate is valid for {} more hours",
                        remaining.as_secs() / 3600
                    ),
                });
            }
        }
        status
    }

    /// Replaces the members through which a listening node finds the cluster again after a partition.
    pub fn set_seeds(&self, seeds: Vec<Member>) {
        if self.new_seeds.send(seeds).is_ok() {
            self.wake();
        }
    }

    /// Sets the hash of the cluster file that the node reports.
    pub fn set_config_digest(&self, digest: u32) {
        self.lock_status().config_digest = Some(digest);
    }

    pub(crate) fn lock_status(&self) -> MutexGuard<'_, NodeStatus> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
