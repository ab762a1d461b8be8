# `Retry-After` was ignored for most statuses

**Found by** a model that read the code while testing payouts.

**Symptom.** Only 409, 429 and 503 delayed a retry.

**Cause.** The header was read in those branches alone.

**Fix.** Any response's delay applies to its idempotency key, and the attempt waits it out. A delay beyond the attempt's 34 s is known only to that worker.

**Cost.** The wait occupies a slot of the worker, but no permit.

**Test.** `agents/kiln-claims/tests/claims/faulty_systems.rs`.
