# The reason for a refusal was lost if the caller hung up

## Found

A review of the fix in [refusal-words-lost.md](refusal-words-lost.md), by a model. "No I have closed that account" and a
hang-up before the agent's next step stored the refusal, but the claims system got no note.

## Cause

Templates answer a refusal, and its words wait for the agent's next step. No step ran after the line had closed.

## Fix

Once the refusal is stored, the call waits for the last transcript and runs that step. It discards the reply, the ending
and anything that needs approval, and runs the other actions in the background. A new owner finds in the log that the
step is due.

Such a call costs one more `reasoning` request. If that stage fails for `reply_timeout_ms`, the call closes without the
step, and the words are only in its transcript. Other words that a hang-up cuts off still start no step, because the
agent would act on a fragment that nobody can correct.

## Tests

`reason_for_a_refusal_is_noted_once_whenever_the_caller_hangs_up` and the three after it in `consent/closed_line.rs`.
