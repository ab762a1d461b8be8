# Notes were retried only on the worker that could not send them

**Found by** an independent test of the core, by a model. One of three `tool` workers was cut from the claims system, and its zone's notes were unsent after 150 s and 153 retries.

**Cause.** The scheduler took a tool's `Retry` for a completed request, so it forgot the worker. Background requests did not count in a worker's health.

**Fix.** A retry avoids the last worker, and leaves the zone if that worker was local and another zone has one of its version. A background request counts in the worker's health if it ends
soon enough not to have been queued.

**Tests.** `tool_retry_leaves_the_zone_whose_worker_had_no_outcome`, `tool_retry_changes_its_worker_but_not_its_version` and
`worker_whose_background_requests_fail_at_once_is_avoided` in `kiln-controller`.
