# A detail selected another caller's claim

**Found by** the `archive-outage` benchmark: one of 1,358 callers was paid a claim that another telephone had opened on the same policy. A rerun had 3 such calls of 3,952.

**Cause.** "Upstairs, what's the offer" counted as naming a claim with that word. After an offer, any shared word did, and the question that followed was about the other claim. On a redial, a description could fit one of several claims by chance.

**Fix.** Only "the payout for the ...", "the other claim", or a fully explained request with "the" or "my" before the item selects an earlier claim. Otherwise the question is about the current claim. A description selects one without a question only if
the policy has just one other unpaid claim.

**Open.** That one may be another caller's: the claims API does not say who opened it. It is read back first.

**Test.** `random_details_never_select_another_callers_claim` in `kiln-claims`.
