# An unclear approval vanished at the hang-up

## Found

An independent test of payouts, by a model. A 60 ms loss, "yes please thank you bye" and a hang-up 1.5 s
later: not paid, parked or notified.

## Cause

The repeated request cleared the turns from which the call's end decides to park.

## Fix

The evidence remembers an approval that followed the terms and was neither an echo nor an answer to other
audio. Without a later decision, the call's end parks the action and runs its notification.

## Failed attempt

Remembering every approving phrase also parked an "okay" that answered a filler, which an existing test
rejects.

## Tests

`approval_with_a_defect_is_parked_if_the_repeated_request_gets_no_decision`.
