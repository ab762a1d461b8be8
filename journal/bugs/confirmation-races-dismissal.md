# A confirmation and a dismissal of one payout both succeeded

Found by an independent test of the operator's tools, by a model. Two operators who resolved an `outcome_unknown`
payout at once both got 200, for 9 of 16 actions. It ended as `succeeded` although nothing was paid.

## Cause
`check_append` admitted every success, because a tool's result must always be stored. A confirmation has the same
kind.

## Fix
An operator's success without a result fails after the action's dismissal or rejection.

## Cost
None.

## Test
`of_a_racing_confirmation_and_dismissal_only_one_succeeds`.
