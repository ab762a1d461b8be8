# A refusal behind an unused release counted as too late

**Found by** an independent test of the fixes, by a model. With a slow archive, one call stored its release and paused it to ask what "wait" meant. Another call's refusal was told that the payment had been requested, in 9 of 9 pairs, and the first call could still send it.

**Cause.** The refusing call took a stored release for a sent request. The releasing call looked for refusals only before its entry.

**Fix.** A call retracts an unused release that a refusal follows, and keeps reading the sequence while it is paused. The refusing call waits for the retraction or the result.
A sequence entry for the pause was rejected on paper: it can land after a new owner has sent the payout, and older replicas do not know it.

**Cost.** A refusal of another call's payout that is really in flight is answered with its result instead of at once. Without a result, the caller hears after 15 s that the cancellation is unconfirmed, and after 60 s that the payment had been requested.

**Tests.** `refusal_on_another_call_cancels_a_paused_release`, `stored_release_is_not_used_after_a_refusal_on_another_call`, `refusal_beside_an_unfinished_release_follows_its_outcome`.
