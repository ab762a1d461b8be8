# Nothing bounded a call's state and results

## Found

An independent test of agents and tools, by a model. At 72 MB of records a call was dropped and could not be
exported.

## Cause

A takeover sends all records in one message of at most 60 MiB, and only the reply had a limit.

## Fix

A plan or a result must fit twice in 48 MiB of records. Otherwise the call is transferred or the action
parked, with the sizes in the cause.

## Tests

`state_that_would_overfill_the_log_transfers_the_call`, `result_that_would_overfill_the_log_parks_the_action`.
