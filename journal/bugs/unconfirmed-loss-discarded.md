# A loss that awaited confirmation was discarded

**Found by** an independent test of the claims agent, by a model.

**Symptom.** After "Is that a loss that you want to claim for?", any turn but "yes" dropped the description, and so did a hang-up.

**Cause.** Only the open question held the words.

**Fix.** They are also a detail, which a "yes" removes.

**Cost.** None.

**Test.** `loss_that_awaits_confirmation_reaches_the_claims_system` in `kiln-claims`.
