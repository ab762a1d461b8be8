# A payout with an unknown outcome was sent again after a stored refusal

Found by an independent test of the operator's tools, by a model. The claims system had answered 503 until the payout
was parked. The caller then refused, and `--execute` made the first and only payment, in 4 of 4 calls.

## Cause
Every check for a refusal returned early for an action that had been sent.

## Fix
A refusal is an obstacle for a sent action too, and its later calls are checked like any other's.

## Cost
The operator must look the outcome up, then confirm or dismiss.

## Test
`action_with_an_unknown_outcome_is_not_sent_again_after_a_refusal`.
