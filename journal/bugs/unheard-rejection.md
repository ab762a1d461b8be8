# A payout that was rejected after the hang-up notified nobody

## Found

An independent test of the core, by a model, from reading. The caller hears "we will follow it up" and hangs up. The claims
system then rejects the payout, and nothing follows.

## Cause

Only a step's reply reported `REJECTED`, and only `PARKED` ran the request's `notification`.

## Fix

When the line has closed, one step runs the notification of each rejection that the caller has not heard in full. That
includes a hang-up before `DELAYED`, and one inside the sentence. The notification therefore no longer implies a parked action.

Parking the rejection was considered and dropped: an operator could only repeat a key whose stored result is the rejection.

## Tests

`delayed_action_that_is_rejected_after_the_hang_up_notifies_the_caller_once` and
`rejection_notifies_only_a_caller_who_has_not_heard_it`.
