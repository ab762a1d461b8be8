# Calls on one machine after agent audio and continuous RTP

## Problem
The agent's audio in the log, continuous RTP, a port pair for each call and noise tracking all add cost, and
admission by headroom had not run above 4,000 calls. All runs are of `peak`, shortened, on 32-core AMD EPYC virtual
machines with one disk. For SIP and Twilio the platform had 8 of the cores. No run had a violation.

## Admission
With 10-26% of the CPU stolen by the host, the limit settled at 45% of the rating: 17,817 of 40,000 `ingest` calls,
3,241 of 7,000 SIP calls and 2,529 of 5,500 Twilio calls. It stayed there when the steal fell to 2%, because a limit
rose by only 0.5% a second while its resource was half busy. A limit now stays above the calls that were just served
with headroom. That change was not measured by itself. With such steal `da03fc8` collapsed at 40,000 calls (p90
4,176 ms, 592 dropped), and so did one run of the new code (27,315 calls, 2,671 ms, 3 dropped).

## Sizing
One run a row, without steal.

| Load | Gateways | Their cores | Stutter |
|---|---|---|---|
| 6,000 SIP | 12 | 3.70 | 1.2% |
| | 6 | 3.18 | 0% |
| 5,500 Twilio | 15 | 3.12 | 0% |
| | 9 | 2.74 | 0% |

A gateway's limit was about 1,150 calls for both protocols, and a controller's about 2,800. So a local cluster has a
gateway for each 770 calls and one more, and a controller for each 2,000. With nine SIP gateways on nearly full cores
the limits were only 530-1,010. The controllers' figure was not measured by itself, and may be a loss: 12 controllers
limited 40,000 offered calls to 35,600 at a p90 of 652 ms and 2.1% stutter, while 21 admit enough to overload the log.

## Against `da03fc8`
Alternating runs without steal, with 30 s of warm-up and 45 s measured (30 s for SIP and Twilio).

| Load | Code | p90 ms | Stutter | Refused | Dropped | Cores: gateway, controller, log, worker |
|---|---|---|---|---|---|---|
| 40,000 `ingest` | Old, three runs | 647-651 | 0% | 0% | 0 | 0, 5.2, 3.1, 5.3 |
| | New, invalid | 5,894 | 58% | 41% | 563 | 0, 8.3, 5.4, 5.2 |
| | New | 2,666 | 4.4% | 34% | 3 | 0, 8.6, 4.4, 6.2 |
| | New | Infinite | 15% | 59% | 28,691 | 0, 7.5, 4.1, 5.1 |
| | New with later eviction, invalid | Infinite | 30% | 78% | 35,328 | 0, 5.6, 3.7, 2.3 |
| 30,000 `ingest` | Old | 649 | 0% | 0% | 0 | 0, 3.4, 2.3, 3.7 |
| | New | 662 | 9.6% | 0.22% | 0 | 0, 6.1, 4.0, 5.0 |
| 6,000 SIP | Old | 650 | 0% | 0% | 0 | 1.7, 0.6, 0.5, 0.8 |
| | New | 651 | 0% | 0.18% | 0 | 3.8, 1.0, 0.7, 0.9 |
| 6,000 Twilio | Old | 650 | 0% | 0% | 0 | 3.1, 0.6, 0.5, 0.8 |
| | New | 650 | 0.01% | 0.11% | 0 | 3.2, 1.1, 0.8, 0.9 |

## The collapse near 38,000 calls
Acknowledgements took 9-15 s at p99 and the replicas grew to 15-28 GB, with CPU still idle. The likely cause is that
six replicas and the archive saturate the disk, whose bandwidth admission does not estimate. It was not measured.

The guess that evicting deferred frames and reading them back caused the collapse was wrong: with eviction five times
later after a slow sync, the run was the worst of the four. From reading, a replica over 40% busy loads a backlog
only as fast as frames arrive, so the backlog cannot shrink. The next steps are a limit from the disk's busy time, and a
profile of the controller, whose CPU time rose by three quarters.
