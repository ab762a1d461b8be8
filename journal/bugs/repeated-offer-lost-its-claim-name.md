# A repeated offer did not name its claim

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** The caller said "thank you" over "You reported: ...", and then approved an old claim instead of her new loss.

**Cause.** Only the first offer after a lookup checked whether the name had played.

**Fix.** Every offer does. A request beside a loss that shares no item with the existing claim also gets the question about which claim.

**Test.** `repeated_offer_names_its_claim_if_the_caller_talked_over_the_name` in `kiln-claims`.
