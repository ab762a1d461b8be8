# A pending payment broke a redial

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** `open_claim` was parked if the claim's payment was `pending`.

**Cause.** Validation allowed only `paid`.

**Fix.** The claim is valid, is not offered, and the agent says that the payment is in progress.

**Cost.** None.

**Test.** `agents/kiln-claims/tests/claims/late_results.rs`.
