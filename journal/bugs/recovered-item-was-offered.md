# "I found the bike" raised no doubt

**Found by** an independent test of the agents, by a model.

**Symptom.** The offer for its theft followed without a question.

**Cause.** Each word is neutral or about the loss.

**Fix.** Finding an item, or having it back, costs a question unless the cause is water or fire.

**Test.** `recovered_item_gets_a_question_before_the_offer` in `kiln-claims`.
