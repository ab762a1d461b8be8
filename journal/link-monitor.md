# One link monitor and one placement function

## Problem
Liveness had grown by one rule for each failed test. Four places asked whether the process had been paused, and one
delay estimator was multiplied by 8, 12 and 24. A 700 ms freeze of every node moved 1,180 of 4,000 calls, because the
first controller to wake got the calls of the others. Calls never returned to a restarted controller, so by the third
fault of a run one process held three quarters of them, and failover p99 was 437-636 ms.

## Options
| Rule | Result |
|---|---|
| Phi accrual | Over 5,000 moves in `stall`, in a virtual-time model. Not built |
| Wait only while most peers are silent | The same: the wait ends when the first half wakes |
| A grace period that each returning peer restarts | Chosen: no move in the model or on the real code |

With placement by headroom, on eight cores, one run each. The two changes landed together, so their separate gains
are unknown.

| Run | Before | After |
|---|---|---|
| `stall`, 4,000 calls: calls moved | 1,180 | 0 |
| `node-faults`, 2,000 calls: failover p99 | 437-636 ms | 388 ms |
| `controller-faults`, 2,000 calls: failover p99 | 437-636 ms | 461-618 ms |

## Departures from the first design
- "The caller's zone while it has room" fights rebalancing: with 65% of calls entering one zone, it fills to its
  limit and then sheds calls for ever. The zone is preferred only within 0.1 of the least loaded node.
- Only the controller knows whether a call is between turns, so a client asks for a release and may get no answer.
  A target that is busy with takeovers says so in its heartbeats, because a refusal would come after the release.
- A gateway compares its load with the median of those in use. With the mean, one that the carrier cannot reach
  makes all the others pass their calls on.
- Peers that are already `Down` do not count toward "most peers". Otherwise a second failure among three takes 3 s.
- A worker speaks only when it has output, so its silence counts only from a probe.

## Health by results
One zone's workers answering 250 ms late gave a p90 of 1.2 s, although freezing them cost nothing. The old rule compared
a worker with its pool's median, and a controller's samples all come from its own zone, so the median followed them.

A CUSUM test now compares each peer's failures with the median peer's. A peer without recent results counts as
healthy, which makes a controller try the other zones. For workers, "late" is a threshold that tracks the 97th
percentile slowly, so every model has the same natural failure rate.

| Wrong guess | What happened |
|---|---|
| A fixed multiple of the median | By calculation: twice the median is exceeded by 16% of healthy `reasoning` requests, and three times misses a slow worker whose request a hedge cancels first. Not built |
| Report a peer while its last probe had failed | A remote `tool` worker was avoided once, never used again, and stayed in the status for 25 s. Two failed probes are needed now |
| Late requests on a cut-off `tool` worker are all moved within a second | The first two wait for a third, and least-loaded choice delays it. 0.5% of requests in the test |

At 1,500 SIP calls, one run each: `slow-workers` had a p90 of 667 ms and 0.02% stutter in its fault window, and
`partial-partitions` dropped no call, with a leg outage p99 of 716 ms.

A slowdown of under 60 ms that hedges hide is not detected.

## Saturated links and `asr` streams
Without a fault, p90 in the same window is 667 ms, so a second or two of one zone's turns decides the goal. All of the
miss was at the start of the fault and at relapses: in between, the stages' latencies equalled a healthy cluster's. An `asr`
stream stayed on its slow worker for the whole utterance. Its replay went to an idle worker behind the same link, which
was found slow a second later: 880 replays in 6 s, which kept the link full for over 10 s. Once avoided, the link was quick,
so it got all of its load back.

| Change, each on top of the last; one run each | 5 Mbit/s cap, p90 ms | `slow-workers` |
|---|---|---|
| `54a6eee` | 1,070 | 730 |
| A slow link stays avoided until it completes work, its load returns gradually, and its `asr` streams move | 864 | 693 |
| One late message ranks a worker last, and its zone's idle workers are probed | 714 | |
| Late messages count as failures, an avoided worker's successes do not count, and a fault is remembered for 25 s | 692 | 668, on another seed |

The third row drained the link so quickly that it was never late for a second, so it relapsed every 10 s.

A regression followed from the longer avoidance. A controller that had been late for 6 s was excluded for 10 s more, so
the next failover sent every call to one other (p99 550-600 ms instead of 409). Lateness that outlasts the load now adds no
avoidance, and earlier faults count only while most peers are healthy. Separately, calls stayed mute on two late
controllers because the third was at its limit. They now move regardless of room.

## What the mechanism costs
Over SIP on eight cores, against a build in which no peer is ever `Slow`. One pair of runs each, near `968acef`.

| Run | With | Without |
|---|---|---|
| `peak`, 2,000 calls: p90 ms; refused | 636.9; 0 | 637.4; 0 |
| The storm, 2,000 calls: p90 ms; refused | 666.6; 0 | 662.0; 0 |
| Every worker 250 ms late: p90 ms; stutter; refused | 1,518; 2.0%; 119 | 1,505; 1.75%; 132 |
| No zone reaches the claims system: answer p90 ms; refused | 15,868; 47 | 15,876; 50 |

Other runs of that build found two faults. With a shortened ramp, calls rang past their first lease. That counted against
their controllers, and calls moved during replies (up to 0.5% stutter). An expired lease now counts only with a backlog of
unacknowledged frames. And a `tool` request gave no result if the late threshold had risen since it was sent, so a worker
without the claims system was found after 30 s instead of within 5 s. Answer p90 hid this, but p99 was 15.8 s.

## Retries and command order
The scheduler used to resend a request until its first response, and the call after it, without any limit. One
caller's words killed every `reasoning` worker for 45 s. Now every failure goes to the call, and the scheduler only
keeps a budget. Three lost workers would be too few: a frozen zone costs an innocent call two.

Cancellations had their own lane, so that they could overtake audio. Workers therefore needed two tables of commands
that had arrived early. Both are gone, with the `two_choices` and `pull` modes and the switch that skipped aborts
(all last in `da03fc8`).
Without the lane, the storm at 4,000 calls had a p90 of 667 ms. Other changes landed in between, so the lane's own
effect is not isolated.
