# An unpaid claim was reported as paid

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** "Has the first claim been paid" got the second claim's payment.

**Cause.** A question without a known item meant the current claim, and no answer named its claim.

**Fix.** Ordinals and "the other one" select a claim, and with several losses each statement starts with the claim's description.

**Cost.** Longer replies in calls with several losses.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
