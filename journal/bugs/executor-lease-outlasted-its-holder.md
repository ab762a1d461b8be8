# The executor's lease outlasted a controller that could not work

**Found by** reading the code after the independent check measured slow reports. No run broke the limit of 60 s.

**Cause.** The lease lasted 60 s, because only a pass renewed it. A controller that reached the archive but no other zone could also keep renewing it.
With the holder's zone cut off as the claims system returned, the slowest report took 44 s and 52 s in two runs.

**Fix.** A thread of its own renews the lease, which lasts 20 s and records whether the controller is ready. A ready controller takes it from one that is not.
Letting only ready controllers run was rejected: with full journals none is ready.

**Tests.** `lease_passes_to_a_ready_executor_from_one_that_is_not_ready_or_silent`, and `--pool reports`.
