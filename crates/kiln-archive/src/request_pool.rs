//! The threads for concurrent requests. They end when idle, because each retains allocator pages:
//! 90 MiB in all in a replica that has read audio once.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// The threads mostly wait for the store, so there are more of them than cores.
const THREAD_COUNT: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The pool, and whether it has been used since the last check.
static POOL: Mutex<Option<(Arc<ThreadPool>, bool)>> = Mutex::new(None);

fn lock_pool() -> MutexGuard<'static, Option<(Arc<ThreadPool>, bool)>> {
    POOL.lock().expect("no holder panics")
}

/// Returns the pool, and starts it if needed.
pub(crate) fn get_request_pool() -> Arc<ThreadPool> {
    let mut pool = lock_pool();
    let (pool, is_used) = pool.get_or_insert_with(|| {
        std::thread::spawn(stop_idle_pool);
        let builder = ThreadPoolBuilder::new().num_threads(THREAD_COUNT);
        let pool = (builder.thread_name(|_| "archive-request".to_owned())).build();
        let pool = pool.expect("cannot start the archive's request threads");
        (Arc::new(pool), true)
    });
    *is_used = true;
    pool.clone()
}

fn stop_idle_pool() {
    let is_idle = |(pool, is_used): &mut (Arc<ThreadPool>, bool)| {
        !std::mem::take(is_used) && Arc::strong_count(pool) == 1
    };
    while lock_pool().take_if(is_idle).is_none() {
        std::thread::sleep(IDLE_TIMEOUT);
    }
}
