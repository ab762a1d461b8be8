# A loss after "Are you still there?" opened no claim

**Found by** an independent test of the SIP gateway, by a model.

**Symptom.** A caller who paused after the read-back and then described the loss got the number again. The scripted caller did not answer that.

**Cause.** No turn after a fixed prompt accepts the number, because a correction before it may have been taken for noise.

**Tried and undone.** Opening the claim and confirming the number only before the offer. A review by a model found that worse: after a missed correction, the claim opens on someone else's policy.

**Result.** Unchanged. The description is kept, a plain yes opens its claim, and a hang-up sends it as a note.

**Test.** `loss_after_a_later_prompt_opens_its_claim_once_the_number_is_confirmed`.
