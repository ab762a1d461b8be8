# Each takeover restarted "Sorry, I missed that" ahead of the reply

## Found

An independent check of call histories under faults, by a model. One caller heard its first words for 16 s.

## Cause

A new owner restarts an interrupted request to repeat from its first word, and prompts precede replies.

## Fix

It does so only if no turn or reply is due. Late words stay due through `RepeatRequests`.

## Tests

`repeated_takeovers_do_not_keep_a_request_to_repeat_ahead_of_a_reply`. It constructs the log; the original run
was not repeated.
