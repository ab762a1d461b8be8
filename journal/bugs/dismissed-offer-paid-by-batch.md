# A batch paid a dismissed offer through the caller's other call

**Found by** an independent test of the operator's tools, by a model. She had approved and hung up twice, and an operator dismissed the second approval.

**Cause.** A dismissal concerned only its own action.

**Fix.** A dismissal takes every action that was already requested with the business key out of the batch. An earlier action also needs a review of the dismissed call. It is not closed, because the dismissal may have been of a duplicate.

**Cost.** The remaining action of a duplicate is executed singly.

**Test.** `dismissed_offer_is_not_paid_through_its_other_approval`.
