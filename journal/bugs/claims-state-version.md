# Old workers failed on the claims agent's new state

**Found by** an independent test of the operator's tools, by a model. With `reasoning` workers of 0.2.0 beside new ones, as in a rolling upgrade,
0 to 6 of 42 calls a run ended with "Sorry, I cannot continue".

**Cause.** The state gained variants that 0.2.0 cannot parse, and the agent's `VERSION` stayed 0.

**Fix.** The version is 1, so a call never returns to an old worker. Three runs of 42 calls then had no failed step. The simulator's workers now describe
their agent as real ones do; without that, its tool workers passed for version 0.

**Cost.** A `tool` worker of another program that serves the claims agent must declare version 1, or its requests wait 30 s.

**Test.** `state_is_kept_from_the_workers_of_release_0_2_0`, and the scheduler's tests of versions.
