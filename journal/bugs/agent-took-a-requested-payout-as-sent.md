# The agent took a requested payout as sent

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** An objection did not stop a payout that waited for the archive. Withdrawing the claim on a redial stored no refusal either.

**Cause.** The agent cancelled only before a request, and only for some reasons.

**Fix.** Every refusal, handover and doubt cancels each payout that is not known to be sent. The platform says whether that was in time. A refusal on a redial before the loss is described still stores nothing, because the API finds a claim only by opening one; an expected-failure test shows it.

**Cost.** A transfer waits for the cancellation, up to 15 s in an archive outage.

**Test.** `agents/kiln-claims/tests/claims/objections.rs`.
