# `--reviewed-audio` waived calls that the operator had not been told of

Found by an independent test of the operator's tools, by a model. An operator who listened to the parked call, or to
the first of two redials, paid a payout that another call had cancelled, in 4 of 4 cases.

## Cause
One boolean waived all reviews, and the error named only the first call.

## Fix
The error names every unreviewed call, and each is waived only by its id: `--reviewed-call`, or `reviewed_call_ids`
in the API. A call that arrives after the review stops the execution too.

## Cost
A script that executes an action after a redial must pass the ids.

## Test
`each_redial_is_named_and_needs_its_own_review`.
