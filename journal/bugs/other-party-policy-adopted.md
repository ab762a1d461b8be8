# Another party's policy replaced the caller's

**Found by** an independent test of the claims agent, by a model.

**Symptom.** After "the plumber's insurance policy is ...", the next detail opened a claim on that policy, and it was paid.

**Cause.** The word "policy" beside ten digits always started a lookup.

**Fix.** Once a claim is open, only a bare number, "my policy" or the announcement of another policy does. Any other is a detail. A question about the claim returns to it if a further policy was not found.

**Cost.** None.

**Test.** `policy_of_another_party_is_a_detail` in `kiln-claims`.
