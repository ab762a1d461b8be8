# Erasing a redial let a cancelled payout be paid

Found by an independent test of the operator's tools, by a model. The caller redialled to cancel a parked payout.
`erase --caller` erased the redial, and a plain `--execute` then paid, for 3 of 3 calls.

## Cause
Erasure and retention spared calls with a logged refusal or payment, but not those that only need a review.

## Fix
They spare every call that an execution would name.

## Cost
Such a call's erasure waits until the action is resolved.

## Test
`redial_that_needs_a_review_is_not_erased_before_the_action_is_resolved`.
