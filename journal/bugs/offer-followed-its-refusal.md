# An offer followed its refusal

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** The caller asked for the payout, refused it during the lookup, and was then asked to approve it.

**Cause.** The request stayed among the questions that the lookup answers.

**Fix.** A refusal removes it.

**Test.** `refusal_during_the_lookup_is_followed_by_no_offer` in `kiln-claims`.
