# A loss was dropped if the call ended during the policy lookup

**Found by** an independent test of the core, by a model.

**Symptom.** The caller described the loss, gave the number and hung up at "One moment". The claims system got nothing.

**Cause.** The agent built no closing note without a verified policy, and no step ran for the lookup's result.

**Fix.** Every reply accepts a last step, so the result reaches the agent. If the lookup fails or no step follows, the words go to the dictated number, marked as unverified.

**Cost.** Such a note may name a policy that does not exist. The claims system rejects it, and it is parked for an operator.

**Test.** `words_reach_the_claims_system_if_the_call_ends_during_the_policy_lookup`.
