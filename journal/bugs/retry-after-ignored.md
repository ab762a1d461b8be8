# `Retry-After` was ignored for most statuses

**Found by** a model that read the code while testing payouts.

**Symptom.** Only 409, 429 and 503 delayed a retry.

**Cause.** The header was read in those branches alone.

**Fix.** Any response's delay applies to its idempotency key. At first the attempt waited it out, but an independent test of the connectors, by a model, saw retries after 5 s of 20 s and 39 s of 60 s:
the attempt timed out or moved to another worker. The tool now returns the delay, and the call waits.

**Limit.** The delay is not logged, so a new owner of the call retries at once.

**Tests.** `agents/kiln-claims/tests/claims/faulty_systems.rs`, and `retry_waits_for_the_delay_that_the_tool_asks_for` in `kiln-call`.
