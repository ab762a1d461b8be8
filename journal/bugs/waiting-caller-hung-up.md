# A caller who waited for a slow tool was hung up on

## Found

An independent test of the core, by a model. With the claims system down, "One moment" was followed by "Are
you still there?" and a hang-up after 47 s. A result that arrived in the goodbye asked a question before the
hang-up.

## Cause

After `DELAYED` the action no longer counted as late, so `reply_timeout_ms` was unreachable. Only the caller's
words reset the count of reprompts.

## Fix

Fillers and the transfer continue while a foreground action without a hold is unfinished. A reply resets the
count.

## Tests

`caller_who_waits_for_a_delayed_result_is_transferred`, `reply_after_the_goodbye_restarts_the_reprompts`.
