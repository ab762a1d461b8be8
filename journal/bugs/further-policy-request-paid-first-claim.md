# A request about a further policy paid the first claim

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** "Another claim on another policy", "I want the payout for that" got the first claim's offer, unnamed.

**Cause.** The fix in `other-party-policy-adopted.md` returned to the last claim whenever no policy was current.

**Fix.** It returns only after a failed lookup, and an offer after any return names its claim.

**Cost.** None.

**Test.** `request_for_a_further_policy_pays_no_other_claim` in `kiln-claims`.
