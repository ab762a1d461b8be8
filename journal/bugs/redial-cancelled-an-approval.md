# A complaint on a redial cancelled an approved payout

**Found by** two independent tests of payouts, by a model.

**Symptom.** A caller approved, hung up in the hold and redialled. "Did the bank block the payment" removed her payout from the parked actions, and nobody was told.
"Last one's a nine please cancel the payment" cancelled the payout of the misheard policy's holder, and "cancel this claim" about a bike cancelled the kitchen's.

**Cause.** The fix in `redial-refusal-not-stored.md` stored a refusal for every unpaid claim whenever a refusal's words occurred anywhere in a turn. Those words also accepted the read-back.

**Failed attempts.** Two rounds of exclusions in the grammar. Each fixed the reported sentences, and the next test found others.

**Fix.** Every cancellation passes through one function. If this call has not read the claim's offer, that only proposes it, and the agent asks about the claim by policy, amount and report.
The question is omitted if the whole turn is one of a few explicit refusals and the only claim has been read back. Only such a turn accepts a read-back.
While the agent asks, the call has the claim's label, so an operator must review it before paying. A complaint about a repeated offer, other than about its amount, keeps the earlier approval.

The question alone had a hole: a payout that awaited the archive was sent although the caller refused and then hung up. So the call's last step stores an unconfirmed refusal,
which stops a call's release but no operator's. It covers one claim, since a step has one request.

**Cost.** Four optional protocol fields. One more turn for most callers who cancel on a redial. If the claims system omits `unpaid_claims`, a refusal while the claim is being opened is only a note and a transfer.

**Tests.** `random_redials_cancel_only_after_a_confirmation` and the eight tests before it in `agents/kiln-claims/tests/claims/redials.rs`,
`hang_up_before_the_answer_stores_an_unconfirmed_refusal`, `unconfirmed_refusal_of_a_redial_parks_a_payout_that_awaits_the_archive` and `unconfirmed_refusal_leaves_the_action_to_an_operator`.
