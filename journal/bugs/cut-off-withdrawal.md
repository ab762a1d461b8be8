# A cancellation just before a hang-up did not stop a parked payout

Found by an independent test of the operator's tools, by a model. The caller redialled, said "please cancel the payment"
and hung up 0.1 s later. A plain `--execute` paid.

## Cause
A redial needed a review only if it had a final transcript, which the hang-up had prevented.

## Fix
Every later call without a new approval needs a review, whatever its log holds.

## Cost
A silent redial also takes an action out of the batch.

## Test
`redial_without_a_final_transcript_needs_a_review`.
