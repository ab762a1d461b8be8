# Two losses were split inside a clause

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "A pipe burst and flooded my kitchen and my bike was stolen" put the kitchen in the theft's claim, which "the payout for the kitchen" then paid.

**Cause.** The split took the first possible boundary, and any "my" was one.

**Fix.** It tries conjunctions and subjects first, from the last.

**Cost.** None.

**Test.** `two_losses_are_split_between_their_clauses` in `kiln-claims`.
