# The search index kept state that a restore had outdated

Found by a model's reading of the code. `actions list` omitted an action that was parked again, and the webhook
retried a lost call for ever, which held back its watermark.

## Cause
The index never restored a call's `unresolved` term, and kept its delivery queue when it forgot its calls.

## Fix
A parked marker restores the term, and the queue is cleared with the calls.

## Cost
Calls since the watermark are delivered again.

## Test
`action_whose_resolution_no_host_has_kept_is_listed_again` and
`webhook_does_not_retry_a_call_that_the_restore_has_lost`.
