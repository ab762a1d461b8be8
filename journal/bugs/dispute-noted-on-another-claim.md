# A dispute was noted on another claim

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** "The kitchen offer is too low" was filed under the later bike claim.

**Cause.** Only details looked for a named claim.

**Fix.** So do disputes and requests.

**Test.** `dispute_or_request_is_noted_on_the_claim_that_it_names` in `kiln-claims`.
