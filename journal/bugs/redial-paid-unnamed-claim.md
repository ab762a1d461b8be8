# On a redial, "the payout for the bike" paid the kitchen

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The caller had described the kitchen again, and was offered and paid that claim.

**Cause.** Selection ignored the policy's other unpaid claims.

**Fix.** A request that names one adds it to the call's claims.

**Cost.** None.

**Test.** `request_on_a_redial_selects_the_earlier_claim_that_it_names` in `kiln-claims`.
