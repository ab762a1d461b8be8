# A refusal on a redial was not stored

**Found by** two independent tests of the operator's tools, by a model.

**Symptom.** A caller approved, hung up in the hold, redialled and said "cancel the payment". An operator could still execute
the payout if she said it before the loss or from another phone. With the policy number in the same sentence, there was no lookup and no note.

**Cause.** The agent learned a claim only by opening one, which needs a loss and finds only the same phone's claim. A handover ignored the turn's digits.

**Fix.** The policy lookup lists `unpaid_claims`, and a refusal cancels each. A handover waits for the policy. Unexplained words
on such a call get a question about the earlier claim. The listed claims are kept apart from the call's own, since `distinct_from` would otherwise open a duplicate.
A delayed cancellation that turns out to be too late gets a note.

Opening a claim in order to find it was rejected: it creates one if there is none. A second lookup after the refusal was rejected: a hang-up could precede its result.

**Cost.** An optional field of the claims API. A system without it gets the old note and transfer. Each unpaid claim adds to the state, so the stand-in lists
four at most. A caller who starts with a refusal or a closed account is asked for the number before the transfer.

**Test.** `agents/kiln-claims/tests/claims/redials.rs`.
