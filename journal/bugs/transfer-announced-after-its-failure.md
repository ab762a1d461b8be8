# A transfer was announced again after it had failed

## Found

An independent test of the carriers, by a model. The call's controller was killed while a Twilio transfer rang, and the
target was busy. The caller heard that the transfer had failed, then "I am transferring you", and no dial followed.

## Cause

A new owner took the playout position only from the frames that it replays. The frames of the ringing leg have none,
so the announcement counted as unheard.

## Fix

The new owner also takes the position in the last `EpochRaised` record, which each change of leg writes. Dropping the
reply at `TransferFailed` was rejected: any leg that has played nothing had the same effect.

## Tests

`takeover_while_a_transfer_rings_does_not_repeat_its_announcement`.
