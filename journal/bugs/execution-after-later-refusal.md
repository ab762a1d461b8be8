# An operator could pay after a later call's refusal

Found by a model's reading of the code, and an independent test of the operator's tools, by a model. `actions resolve
--execute` and `execute-batch` paid when the refusal was only in a call's log: not stored yet, cut off by a hang-up,
or lost with the sequence's last entry. For `needs_hold` actions, a damaged or erased later call, or an unreachable
log group, hid it too.

## Cause
Actions with a sequence trusted it alone. The others searched by caller, and ignored what the search said it might
lack.

## Fix
`later_calls.rs` reads the logs of the calls with the caller's number, with the business key as a label, or in the
sequence. A refusal or payment there stops the execution. So does a call in progress, an unreachable group or damage.
Erasure and retention spare a call that forbids a parked action. A conflict exits 1, as documented, and not 2.

Searching from each of a batch's request threads was rejected: the index's file lock is held across requests on the
same thread pool, which can deadlock. A batch takes one snapshot for 64 actions instead.

## Cost
No parked payout is executed while any log group is unreachable. Without a console, an execution first indexes the
calls since the action's.

## Test
`later_calls::` in kiln-admin, and `payout_is_not_executed_while_its_caller_is_on_another_call`.
