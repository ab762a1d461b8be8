# Worker choice, hedging and load shedding

## Problem
A `reasoning` worker has three slots and three controllers. Waiting behind one request costs about
100 ms, and a reply has about that much to spare. Controllers must avoid each other without a shared
queue, and without load reports that would double the message count.

## Options
- **Two choices:** the less loaded of two random workers, by their latest reports.
- **Pull:** a request waits in the controller until a slot of the controller's share is free.
- **Least loaded:** the worker on which this controller has the fewest requests, weighted by the number
  of controllers. If all follow this rule, nothing queues until one exceeds its share, and it can then
  still use the others' idle slots.

`cancellation-storm`, 2,000 calls, `--duration-scale 0.7`, seeds 37, 38 and 39, each on its own 8-core
VM, at commit 3ac42b1. Each row changes one setting. No run had a violation, and cut-offs stayed between
0.41% and 0.52%. `reasoning` and `tts` were each about 70% busy.

| Variant | p90 ms, three seeds | Mean change | Note |
|---|---|---|---|
| Least loaded (default) | 738, 726, 739 | | Dead work 1.9% |
| Two choices | 792, 772, 788 | +50 | Stutter 0.03-0.14% instead of 0 |
| Pull | 735, 735, 735 | +1 | |
| Hedging off | 785, 765, 781 | +43 | `reasoning` 67% busy |
| Aborts off | 761, 754, 763 | +25 | Dead work 11.4-11.8%; `reasoning` 79% busy, `tts` 77% |
| Priorities off | 743, 736, 733 | +3 | Within noise |
| Steering off | 739, 733, 736 | +2 | Within noise |
| Deferral off | 740, 730, 737 | +2 | Within noise |

Two choices loses because with three slots, both random workers are often full while others are idle.
Pull ties with balanced controllers. Least loaded is the default because it keeps working when they
are not balanced: after a takeover one controller has more calls than its share of the slots serves,
and pull cannot use the idle share. Both others remain behind `scheduler.worker_choice`.

Priorities, steering and deferral show no gain at this load, where requests rarely queue and 1% of
workers are in a slow spell. With `tts` cut to 18 of 24 workers (89% busy; `peak`, 1,000 calls, seed 43,
commit c73c321, one run each), two of them do:

| Variant | p90 ms | Worst window | Stutter |
|---|---|---|---|
| Default | 676 | 704 | 0.24% |
| Deferral off | 697 | 792 | 0.13% |
| Priorities off | 678 | 733 | 0.09% |

## When to hedge
The first rule hedged at the pool's p85 with a budget of 0.2. In the storm, many attempts restart from the
final transcript with too little time left for that: the hedge left after the deadline was lost. Calls
now pass the time at which the reply is due, and the hedge leaves one p85 before the request must finish,
which may be at once, or later than before if the turn's wait is long. With the budget raised to 0.6
(the default is 0.5), one pair of runs at 1,000 calls on a busy machine gave p90 734 ms before and 709 ms
after, and `reasoning` went from 69% to 76% busy. The first run was invalid by a generator lateness of 23 ms.

## A wrong first design: one load signal
The first version limited speculation by the busier of `reasoning` and `tts`, and refused calls at 92%
utilization. With long replies `tts` averaged 79% at 1,000 calls, and the result was p90 1,001 ms, 3.2%
stutter and 0.38% of calls refused. Later clauses of committed replies, which are needed a second later,
could preempt speculative first clauses, which are needed now. Three changes went in together with
shorter replies, so their separate gains at that load are unknown: the speculation limit follows
`reasoning` alone, a clause with slack waits while its pool is busy, and a worker that the other
controllers have filled ranks last. The same run then gave 742 ms, no stutter and no refusals.

## Admission
`overload` at 1,000 calls: 25,082 refusals, 24 ms at p99, a mean of 1,008 concurrent callers and p90 687 ms.

The utilization limit is too slow for a fleet that is undersized from the start. With 15 of 24 `tts`
workers and 18 of 24 `reasoning` workers, the 30 s ramp ended before most calls reached their first
reply, so nearly all were admitted; admission then stayed closed, no call was dropped, and p90 was
1,459 ms. [admission.md](admission.md) has the fix.
