# A large batch left most payouts with an unknown outcome

Found by an independent test of the operator's tools, by a model. Of 80 payouts to a slow claims system with 6 slots,
64 timed out unpaid, and a second batch skipped them as sent.

## Cause
The batch released 64 actions at once and made one attempt at each.

## Fix
Its concurrency starts at 1, grows while answers are definite and falls when they are not. An action gets three
attempts, and the batch stops after three actions in a row have no outcome.

## Cost
A batch starts more slowly.

## Test
`batch_retries_unknown_outcomes_and_stops_when_the_tool_keeps_failing`.
