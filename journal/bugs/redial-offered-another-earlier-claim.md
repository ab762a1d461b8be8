# A redial was offered another of the policy's claims

**Found by** a model's review of the selection of earlier claims.

**Symptom.** After a stolen bike and a stolen laptop, describing the laptop got the bike's offer, unnamed. "Has the bike been paid?" and "the other claim" got the kitchen's offer. With one claim, "the payout for my bike" got the kitchen's, unnamed.

**Cause.** A shared cause counted as the same loss, only one form of request could load an earlier claim, the first match won over the best, and positions assumed an order that the claims system does not give.

**Fix.** A request whose words are all explained selects the best match. Any other that may mean an earlier claim gets the question about which claim, and "no" goes on to the earlier ones. An offer names
its claim whenever the policy has others, or the caller named only other items.

Switching to the best match without a question was rejected: a policy has several callers, whose descriptions share words.

**Cost.** One more question or sentence on such redials.

**Tests.** `redial_reaches_the_claim_that_the_caller_means` and `offer_names_its_claim_if_the_caller_may_mean_another_item` in `kiln-claims`.
