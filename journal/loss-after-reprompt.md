# A loss after "Are you still there?" opened no claim

**Found by** an independent test of the SIP gateway, by a model.

**Symptom.** A caller who paused after the read-back and then described the loss got the number again, and no claim.

**Cause.** No turn after a fixed prompt accepted the number, because a correction before it may have been taken for noise.

**Fix.** If the whole read-back played, the loss opens its claim. The caller must still agree to the number before an offer.

**Cost.** If a correction was lost and the caller does not repeat it, a claim opens on the wrong policy. It is not paid.

**Test.** `answer_to_a_later_prompt_does_not_confirm_the_number`.
