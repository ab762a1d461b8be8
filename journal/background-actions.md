# Background actions

**Problem.** The claims agent sent one note for each detail. With a claims system that was 8 s slower,
11 of 68 approvals were paid and 2,030 actions had not been sent 15 s after the run.

| Cause | Fix |
|---|---|
| All requests shared one FIFO queue, and a payout that waited over 4 s went to its back, so that its connection could stay open for 30 s. It never got to the front | One queue for each priority |
| Notes could take half of the limit whatever callers needed, and no more when the rest was idle | They start while under three quarters are in use. An eighth may use the reserve, so they finish under steady load |
| Queued notes could fill a `tool` worker's slots | They get three quarters; the call repeats the rest |
| A call had one failure budget. A note that was queued on four workers as they disconnected spent it, and the call's payout was parked unsent | Background requests have their own |
| A controller filled 512 slots of its zone's worker, which could send 33, before it used another | Locality ends at the worker's share of the limit |

With all of these and the closing actions below, the same workload pays 559 of 582 and misses no action.
They were not measured apart. Notes were also blamed for the answer p90 of 5.0 s, wrongly: it is the same
in virtual time, where nothing queues. Approvals are 15% of tool turns, so it measures the hold and the payout.

## Lost responses

At 2,000 calls, `claims-faults` still left 107 closing notes unsent 15 s after every caller had hung up.
A note whose response was lost (5%) held its permit for 30 s, so about 1,500 notes block every
background permit. Notes are now hedged like lookups, after 3 and 6 s. Payouts are not: a claims system
that mishandles concurrent requests with one key would pay twice.

## When details are sent

| Option | Result |
|---|---|
| With each turn | About two thirds of all requests |
| In batches, and at the goodbye | A hang-up lost up to twelve turns |
| A last `reasoning` step after the hang-up | Not built. Existing agents would get an unknown trigger, and a closed call would need a worker |
| Each plan lists its closing actions (chosen) | The call commits them as an ordinary step, so no reader of the log changed |

## A wrong exemption

The checker briefly excused an unsent action whose log said `DELAYED`. That record comes from a timer
and shows no retry, and the starved payouts had it too. An action counts as retried only if the claims
system has seen its key.
