# Failover time

## Problem
The first `node-faults` runs had no violations, but failover p99 was 966 ms at 1,000 calls and 864 ms at
2,000, against a goal of 500 ms.

## Diagnosis
The first guess, from reading the code, was that replicas refused a burst of archive reads and the writer
retried every 300 ms. That was wrong: the limit was never reached. Timing each phase showed that a term
started in 10 ms, and that reading audio then cost 0.1 ms or more a call, serially. Calls do not move
back to a restarted controller, so by the workload's third controller fault one process holds three
quarters of them.

The new owner read from the last final transcript in the log, which was 230 frames on average. Most of
that was silence while the agent spoke, and part of it was already in the archive.

## Options
| Option | Outcome |
|---|---|
| A checkpoint record every few seconds | Not built: it adds records that every later takeover must read |
| Acknowledge new frames before the old audio is read | Not built: it improves the figure, but the agent answers no sooner |
| The owner reports its replay start with its appends, and replicas keep those frames in memory | Chosen: 37-50 frames a call, which arrive with the records |

The first frames of a term also skip the log's 60 ms linger. With both changes (commit e4d519e), at 2,000
calls on three seeds each, with no violation or dropped call:

| Workload | Failover p99 ms |
|---|---|
| `zone-loss` | 227, 143, 168 |
| `node-faults` | 563, 517, 571 |
| `controller-faults` | 578, 521, 526 |

A kill closes connections and is noticed at once. For a pause or a partition, about 350 ms was detection:
the client's 250 ms timeout, its scan interval and the age of the oldest unacknowledged frame.

With a 160 ms timeout and a 20 ms heartbeat (commit f3ae3e5, fresh seeds, no violations):

| Workload | Failover p99 ms |
|---|---|
| `zone-loss` | 226, 415, 154 |
| `node-faults` | 468, 503, 516 |
| `controller-faults` | 519, 449, 390 |

The second `controller-faults` run dropped five calls while a controller was slowed by 150 ms. The same seed
did not reproduce it. The likely cause is that each call discovered the late audio by itself, after a
timeout that doubled with each of its earlier failovers.

## Bursts
Restoring a call takes about 0.1 ms, so a few thousand at once would silence a healthy controller for
longer than the clients' timeout and move its calls too. Restorations are therefore queued, and each pass
of the event loop decodes about 8,000 records. The first limit, 2,000 with a 3 ms poll interval between
passes, spread 750 calls with long logs over about 50 passes.

One pair of `controller-faults` runs at 2,000 calls, on a shared machine whose load differed between them,
gave a p99 of 634 ms before that change and 539 ms after, with no dropped call. The 500 ms goal for a paused
or partitioned controller is therefore not met reliably when one process holds most of the calls.

## With balanced controllers
Calls now [return to a restarted controller](link-monitor.md). One fault a run at 2,000 calls gave a p99 of 479 ms
for a pause (on a slower machine), 389 for a paused machine, 401 for a one-way partition and 404 for 150 ms of added
latency, where acknowledgements take nearly that long before any call moves. In a profile of the busiest 250 ms of a
takeover, the kernel's zeroing of new pages was 45% of the controllers' time.

## By fault and phase
A temporary trace in the client split each wait. In `controller-faults` at 2,000 calls on eight cores, p99 was 576 ms:

| Fault | Until the `Resume`, ms | From there to the acknowledgement, ms |
|---|---|---|
| Kill | Up to 85 | 150-245 |
| Pause or partition | 145-245: the timeout and the age of the oldest frame | 100-350 for about 750 calls; 40 for one |
| 150 ms of latency | Up to 390, which every acknowledgement takes | 40 |

Page faults and first touches were about 40% of the controllers' samples in a burst. Restoring a call takes 0.12 ms at
an age of 90 s, and the rest of each pass about twice as long.

| Option | p99 ms, one figure for each run | Kept |
|---|---|---|
| A resident heap reserve in controllers, the longest wait resumed first, and acknowledgements accepted from the controller just left. Not measured apart, and built without LTO | 454, 551 | Yes |
| The same with LTO and 3,072 records a pass | 519; 466 with a reserve in the generator | Yes |
| And a reserve in the log replicas, which fault on the replies to reads | 409, 500 under `perf`, 390 with 96 MiB; 427, 373 with 36 MiB | 36 MiB. A replica's peak grows by about 50 MiB |
| 8,192 or 16,384 records a pass, with that reserve | 421; 419 | No: an acknowledgement needs about three passes |
| Decoding records on a thread pool | 552, on a build that also sent all calls to one controller. The first fault was no quicker | No |

At 3dcb020, on fresh seeds, `controller-faults` gave 411, 389 and 389 ms, and `node-faults` 346 ms twice. The worst case is a
paused machine, after which one survivor has room for two thirds of the calls. The cost still grows with a call's age.
