# A payout yielded its permit to lookups

**Found by** an independent test of the core, by a model.

**Symptom.** With slow lookups, a payout waited 47 s and went last.

**Cause.** A payout that had waited over 4 s gave up its permit, so that the attempt's timeout could not close its connection.

**Fix.** It is sent in a task that outlives the attempt.

**Cost.** Its retry may overlap it, which the API allows for one key.

**Test.** `agents/kiln-claims/tests/claims/faulty_systems.rs`.
