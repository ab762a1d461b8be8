# One shared word filed a detail under another claim

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** "It was locked to a pipe", about a bike, went to the burst pipe's claim.

**Cause.** The fix in `detail-filed-under-other-claim.md` used the rules that select a payout.

**Fix.** Only words such as "on the kitchen claim" move a detail.

**Cost.** None.

**Test.** `shared_word_leaves_a_detail_with_the_current_claim` in `kiln-claims`.
