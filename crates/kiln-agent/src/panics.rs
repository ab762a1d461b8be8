//! Confines a panic in an agent or a tool to its own step or attempt.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;

thread_local! {
    static IS_IN_AGENT_CODE: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic on this thread would now be caught as an agent's or a tool's.
pub fn is_in_agent_code() -> bool {
    IS_IN_AGENT_CODE.get()
}

/// Declares that this thread runs only an agent's tasks, on a runtime that catches their panics.
pub fn mark_agent_thread() {
    IS_IN_AGENT_CODE.set(true);
}

/// Returns `None` if `function` panics.
pub(crate) fn catch_panic<T>(function: impl FnOnce() -> T) -> Option<T> {
    let was_in_agent_code = IS_IN_AGENT_CODE.replace(true);
    let result = catch_unwind(AssertUnwindSafe(function));
    IS_IN_AGENT_CODE.set(was_in_agent_code);
    result.ok()
}

/// Returns `None` if `future` panics.
pub(crate) async fn catch_async_panic<T>(future: impl Future<Output = T>) -> Option<T> {
    let mut future = std::pin::pin!(future);
    std::future::poll_fn(|context| {
        catch_panic(|| future.as_mut().poll(context))
            .map_or(Poll::Ready(None), |poll| poll.map(Some))
    })
    .await
}
