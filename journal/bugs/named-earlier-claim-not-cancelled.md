# "Cancel the bike claim" was a detail

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** On a redial it was only noted, and "cancel the payment for the bike" asked about the kitchen.

**Cause.** A withdrawal could not name an item, and a refusal could not select an earlier claim.

**Fix.** Both now select the claim that they name, and the agent asks about it first.

**Cost.** None.

**Test.** `refusal_on_a_redial_cancels_the_earlier_claim_that_it_names` in `kiln-claims`.
