# A silent zone

## Problem
A killed zone closes its connections, and a partitioned one does not. With 4,000 SIP calls on 25 machines, a 25 s
partition of the busiest zone gave 10 s windows with a p90 of 2,396, 2,538, 1,040 and, after it healed, 2,353 ms. Half of
the moved calls lost 0.6 s of audio and half 2.5 s. `workloads/zone-partition.toml` reproduces that on one machine.
Each figure below is one run.

## The outage
A call whose gateway and controller were both cut off waited three times in a row.

| Wait | Change | Leg outage p90 at 2,500 calls |
|---|---|---|
| | Before | 2,173 ms |
| 200 ms for the third replica's answer to a probe, and 550 ms for the old owner's lease | A replica that is already 200 ms behind is not awaited. The granting replicas report how long the log was idle, which counts against the lease. The orphan report came after 800 ms | 1,228 ms |
| 1 s for the orphan report | 500 ms, as for a silent gateway | 781 ms at 1,800 calls, from 1,145; 1,282 ms at 2,500 in a run with 14% stutter outside the fault |

An owner whose gateway is reachable keeps the whole lease wait, because it will probably attach and a move costs more.

## The return
Partitioning one role at a time showed that only the gateways' return hurt. Each sent the retained frames of all its
former calls at once, about 900,000, and every call stuttered for 600 ms. Those backlogs are now paced. The window of the
return went from a p90 of 1,015 to 675 ms, and at the full rating from 1,016 to 688 ms.

## What remains
The shorter outage did not improve the worst window: 2,148 ms at 60% of the rating and 3,846 ms at the rating.

- The busiest zone's gateways have 65% of the calls. A turn that ends in or just before the outage cannot be answered in
  900 ms, and one that loses words is asked for again, which was 11% of the turns in the fault window.
- The reference fleet's `tts` slots are about 70% busy, so two zones cannot serve the rating. Dumps showed 0.7-2 s from a
  commit to its first audio. Serving first clauses before continuations would move that wait into the middle of
  sentences, and was not built.
