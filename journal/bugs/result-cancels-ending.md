# A result cancelled an announced transfer or hang-up

## Found

Three independent tests, by models. A caller who asked for a person during a 4 s lookup heard "I am
transferring you", then the result and "Are you still there?".

## Cause

The ending waits for the result, and `History::apply_plan` replaced it with that of the result's step.

## Fix

Only a turn of the caller or a failed transfer cancels an ending. A result's step can only turn a hang-up into
a transfer. Its request for consent is withdrawn unspoken, so that the agent still gets a result.
`StepInput.pending_ending` tells the agent.

Skipping the result's step was rejected: the caller would not hear that a request had failed.

## Cost

An agent that ignores `pending_ending` may ask a question just before the call ends.

## Tests

`result_does_not_cancel_an_announced_ending`, `turn_that_cancels_an_ending_is_told_of_it`.
