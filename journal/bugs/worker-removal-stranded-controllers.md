# Removing workers left controllers without any

**Found by** an independent test of the operator's tools, by a model. Three of six controllers never became ready again.

**Cause.** A worker selects its controllers by its index and its zone's worker count, which it reads at its start.

**Fix.** A reload restarts the workers for which either has changed.

**Cost.** Adding or removing workers restarts their stage's others in the zone, a tenth at a time.

**Test.** `removal_of_a_worker_outdates_the_others_of_its_stage_and_zone`.
