# A detail was lost or filed under another claim

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "Add to the first claim that the fridge is ruined" went to the second. After "another claim on a different policy", details reached no note.

**Cause.** Notes always used the current claim, and none was built without a current policy.

**Fix.** A detail goes to the claim that it names. Without a current policy, details go to the last claim.

**Cost.** None.

**Test.** `detail_goes_to_the_claim_that_it_names` in `kiln-claims`.
