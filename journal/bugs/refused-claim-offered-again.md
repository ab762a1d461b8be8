# After "no, I meant the kitchen", the bike was offered again

**Found by** an independent test of the agents, by a model.

**Symptom.** The next request for the payout got the refused offer.

**Cause.** Only an open offer made the name of another claim a doubt, and the refusal had closed it.

**Fix.** The words of a refusal raise the same doubt.

**Test.** `refusal_that_names_another_claim_gets_the_question_before_the_next_offer` in `kiln-claims`.
