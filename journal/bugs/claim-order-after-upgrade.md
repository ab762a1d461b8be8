# After an upgrade, "the first claim" selected the second

**Found by** an independent test of payouts, by a model.

**Symptom.** In a call with two claims that began on release 0.2.0, "the first claim" got the second, and "the second claim" started a third.

**Cause.** That release stored no `claim_ids`.

**Fix.** A step rebuilds them from `other_claims` and the current claim.

**Cost.** If the caller went back to an earlier claim before the upgrade, the state no longer has the order. Each answer and offer names its claim.

**Test.** `state_of_release_0_2_0_gets_the_order_of_its_claims`.
