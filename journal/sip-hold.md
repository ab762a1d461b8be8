# Losses around a SIP hold

The independent check found these once its carrier had loss, silence suppression and hold.

| Fault | Cause | Fix |
|---|---|---|
| **A payout was released over a lost "wait"**, 3 times in a 70 s probe | The timeline discarded a loss that a music packet revealed | The loss before a hold's first packet is logged |
| The same, once more | Only sender reports showed the loss, and the `BYE` ignored them | They make the hang-up a gap |
| The same, once more | She hung up 0.7 s after the loss, before any packet or report | Any 500 ms of unconfirmed silence before a `BYE` is a gap |
| Received frames were not logged | They waited for a missing packet when the hold began | The reorder buffer is flushed first |
| The agent started 0.5 s into a pause in a number | A key was logged before the 3.6 s of silence that it ended | Silence is filled up to the event's timestamp |
| Agent audio had a hole after a hold | Discarded frames counted as played | Playout stops on hold |
| Speech was discarded, or music logged, at an adoption | Packets overtook the answer, and the logged direction was stale | They wait for the answer, for up to 100 ms |
| 5 s of dead air after a hold | No frame told the controller of its end | Suppressed frames start at once |

The third fix has a cost. On a trunk that suppresses silence, a caller who approves and hangs up before
the next sender report usually has her payout parked. Releasing it would be a guess that nothing was lost.
