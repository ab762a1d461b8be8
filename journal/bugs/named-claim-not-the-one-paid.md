# The caller named one claim, and another was paid

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "The payout for the kitchen", said while the bike's claim was being opened, paid the bike. On a redial about the bike, the kitchen was paid.

**Cause.** Selection was skipped while a claim was being opened. The claims system returns a caller's first claim for any description, and the agent ignored the policy's other unpaid claims.

**Fix.** A request that names another claim or item gets the question about which claim. A redial continues the unpaid claim that has the described item and cause, if the returned one has another cause.

**Cost.** One question in those calls.

**Test.** `named_claim_is_the_only_one_that_is_offered` in `kiln-claims`.
