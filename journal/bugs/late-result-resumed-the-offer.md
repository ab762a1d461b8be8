# A late result resumed the offer

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** The referral to 999 was followed by the settlement offer.

**Cause.** The agent kept its questions and forgot how its last reply ended.

**Fix.** An ending or a referral drops the questions and the offer, and a result step repeats it.

**Cost.** The closing sentence may play twice.

**Test.** `agents/kiln-claims/tests/claims/late_results.rs`.
