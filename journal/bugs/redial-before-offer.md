# A parked payout was paid after the caller redialled to cancel it

Found by an independent test of the operator's tools, by a model. The caller said "please cancel the payment" before
the agent had loaded her claim. Nothing was stored, and `--execute` paid, for 3 of 3 phrases.

## Cause
Only a refusal that an agent ties to the business key reached the operator's check.

## Fix
The check does not judge words. Any later call from her number, or with her `policy` label and no other claim, needs
a review unless she approved again in it. The batch skips such actions.

## Cost
A harmless redial also takes an action out of the batch.

## Test
`redial_that_never_reaches_the_offer_needs_a_review`.
