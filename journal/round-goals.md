# The round's goals, measured

## Method

All runs were on 32-core AMD EPYC virtual machines that ran nothing else. Small runs played side by side, on 2 to 8 cores and a network namespace each.
Their journals shared one disk with real syncs, and the archive was in memory, except in `archive-outage`. A cell lists every run, in the order of the seeds.
A run is valid, without a violation and without a dropped call, unless its row says otherwise. Misses are bold. Times are in ms unless noted.

| Seeds | Commit | CPU stolen by the host |
|---|---|---|
| 811xx | `c29eb465` | 7% beside 81102, 6% beside 81107, otherwise at most 2% |
| 821xx, and the runs of `e43f86a1` | `8825461e` | Under 1% |
| 831xx | `b395f387` | Under 1% |
| 841xx and 4503 | `1e53bc5e` | Under 1% |

So a row's three seeds are usually of two builds.

## Pauses

1,000 calls, seeds 81101, 83101 and 83102. No call moved in any run (goal: at most 1%). The `kitchen` rows add the pauses of `paused-controllers` to that workload.

| Workload | Transport | Goal for stutter | Stutter, % | Barge-in p90 (goal: 50) |
|---|---|---|---|---|
| `paused-controllers` | Native | 0.5% | 0.38, **0.58, 0.51** | 48.1, 47.9, 48.0 |
| | SIP | 0.5% | 0.49, **0.56, 0.52** | 50.0, 49.3, **50.7** |
| | Twilio | 0.5% | **0.62**, 0.46, **0.63** | **51.3, 50.8**, 49.7 |
| `kitchen` | Native | 2% | 0.44, 0.70, 0.71 | 48.2, 47.4, 48.1 |
| | SIP | 2% | 0.53, 0.83, 0.83 | **50.2**, 50.0, 49.7 |
| | Twilio; the last run refused 7 of 1,124 | 2% | 0.57, 0.85, 0.73 | **50.9, 51.1, 50.6** |
| `paused-gateways` | SIP | None | 50.5, 54.6, 51.9 | 49.4, 49.3, 49.2 |
| | Twilio | None | 51.0, 58.3, 55.0 | **51.2, 51.1, 50.3** |

## Turns and payouts

4,000 native calls, seeds 81104, 83109 and 83110. `weak-lines` adds 82102 and 84105.

| Workload | Figure | Goal | Runs |
|---|---|---|---|
| `peak` | p50; p90; p99 | 510; 640; 2,300 | 489, 484, 487; 635, 633, 635; 2,232, 2,230, 2,230 |
| | p99 of free speech | As p99 | 2,236, 2,234, 2,232 |
| | Cut-offs; early starts, % | 0.4; 4 | **0.44**, 0.35, 0.36; 2.8, 2.8, 3.1 (in free speech 4.0, 4.2, 4.5) |
| | Paid, % | 98 | 99.5, 99.5, 99.3 |
| `noisy-lines` | p90; p99 | 700; 2,600 | **750, 732, 737**; 2,337, 2,253, 2,292 (free speech 2,814, 2,503, 2,650) |
| | Cut-offs; paid, % | 0.5; none | 0.42, 0.33, 0.40; 96.9, 96.6, 96.5 |
| `weak-lines` | p90; p99 | 1,000; 3,500 | 960, 950, 950, 951, 954; **4,227, 4,268, 4,188, 4,268, 4,293** (free speech 4,032-4,045) |
| | Cut-offs; paid, % | 0.5; 95 | 0.42, 0.34, 0.36, 0.41, 0.34; **92.2, 91.0, 91.6, 93.3, 91.8** |
| | Dropped, of about 4,380 | 0 | **7, 15, 9, 5, 9** |
| `slow-callers` | p90; mean | 1,950; 800 | 1,925, 1,832, 1,926; 760, 760, 770 (the p99 of free speech is infinite) |
| | Cut-offs, %; dropped | 1.0; 0 | 0.96, 0.85, 0.98; 0, **1**, 0 |
| `cancellation-storm` | p90; cut-offs, %; paid, % | 670; 0.4; none | 668, 661, 660; **0.41**, 0.36, 0.37; 97.5, 97.7, 98.1 |
| `consent`, 2,000 calls, seeds 81103, 83103, 83104 | Paid, % | 98 | 99.1, 99.3, 99.0 |
| `archive-outage`, 300 calls, seeds 82107-82109 (native, SIP, Twilio) | Parked, of approved | No untouched one | **52 of 468, 62 of 452, 62 of 446** |

One drop of `weak-lines` was read. The line lost frames of a dictated number, and the request to repeat began 20 ms before the caller's silence timeout.
The parked approvals were not read, so it is unknown how many a later call touched; 15% of the callers share five policies. That workload's outage lasted the full 600 s, and the time after it 160 s instead of 200.

## Capacity

All are `peak`. The goal is p90 at most 660, stutter at most 0.5% and at most 0.1% of attempts refused.

| Calls | Seed | Held | p90 | Stutter | Refused | Dropped | Cores: gateway, controller, log, worker |
|---|---|---|---|---|---|---|---|
| 5,000 native | 84101 | 5,000 | 634 | 0% | 0 | 0 | 0, 0.70, 0.38, 0.71 |
| | 84102 | 5,000 | 634 | 0% | 0 | 0 | 0, 0.80, 0.43, 0.80 |
| | 84103 | 5,000 | 633 | 0% | 0 | 0 | 0, 0.75, 0.41, 0.76 |
| 10,000 SIP on 8 cores | 81105 | **7,708** | 640 | 0% | **85%** | 0 | 3.60, 1.45, 0.65, 1.02 |
| 7,500 SIP on 8 cores | 83111 | **7,225** | 640 | 0% | **36%** | **1** | 3.45, 1.49, 0.64, 1.04 |
| 7,500 Twilio on 8 cores | 81106 | **6,511** | 651 | **8.4%** | **72%** | 0 | 4.08, 1.28, 0.58, 0.92 |
| 6,000 Twilio on 8 cores | 83112 | **5,944** | 642 | 0% | **12%** | 0 | 3.85, 1.15, 0.61, 0.88 |
| 40,000 native, **invalid, 8 `words_lost`** | 81107 | **36,824** | **3,334** | **54%** | **65%** | **1,675** | 0, 7.31, 4.26, 5.16 |
| 40,000 native, **invalid** | 83113 | **38,441** | **1,623** | **18%** | **44%** | **880** | 0, 8.38, 3.81, 5.71 |

The eight cores were 81-86% busy, and gateways took over half of that. A load that they carry without refusals was not found.
At 40,000 calls the disk was 83-84% busy, the cores 65-68%, and acknowledgements took 4.5-4.7 s at p99. The second run had no stolen CPU, so steal does not explain the miss.
A turn of `peak` made 2.20-**2.22** `reasoning` requests (goal: 2.2), and journals took 29.1 kB a call-second (goal: 34).
Seeds 83111 and 83112 ran beside [Pipecat](../docs/pipecat-comparison.md), which had 14 other cores.

## Zone loss

1,000 calls, seeds 81102, 83107 and 83108, and 84106 where there is a fourth. No call was dropped and no frame was lost. Twilio's goals are 850 ms higher.
The first seed timed a leg's outage from the fault, and the later ones from the gateway's last packet. The load of each gateway was not recorded.

| Workload | New leg, p99 (goal: 1,000) | Dead air, p50 (1,000) | Dead air, p99 (3,000) | p90 in the fault (1,000) |
|---|---|---|---|---|
| `silent-zone-loss`, SIP | 829, 746, 771, 734 | **1,225, 1,226, 1,151**, 950 | **4,135, 4,272, 4,116, 4,485** | **1,600, 1,516, 1,172, 2,177** |
| Twilio | 1,679, 1,593, 1,592 | 1,713, 1,626, 1,620 | **4,338, 4,456, 4,184** | **2,114, 2,118**, 1,642 |
| `zone-partition`, SIP | 943, 809, 781 | **1,275, 1,462, 1,216** | **4,358, 4,428, 4,121** | **1,508, 1,728, 1,331** |
| Twilio | 1,740, 1,600, 1,610 | 1,768, 1,640, 1,633 | **4,244, 4,293, 4,284** | **1,944, 2,134**, 1,829 |
| `two-silent-zones`, SIP | 786, 752, 743 | **1,605, 1,391, 1,344** | **4,395, 4,301, 4,374** | **2,228, 1,830, 1,603** |
| Twilio | 1,661, 1,612, 1,621 | 1,648, 1,626, 1,626 | **4,362, 4,338, 4,325** | **2,240, 2,232, 2,230** |
| `silent-zone-loss --redundant-media`, SIP | 834, 743, 730 | **1,052, 1,138, 1,104** | 2,538, 2,421, 2,445 | **1,225, 1,226, 1,138** |
| Twilio | 1,743, 1,623, 1,632, 1,586 | 1,653, 1,630, 1,625, 1,626 | 3,054, 2,834, 2,595, 3,031 | 1,642, 1,430, 1,114, 1,285 |

The first three runs of the last row were **invalid**, with a late generator on four cores, and two had **one `words_lost`**: a key that was never committed. The fourth had ten cores and was clean.
In `limited-carrier` over SIP (seeds 81103, 83105, 83106), the last move took 1.02, 1.03 and 1.03 times the least time (goal: 1.2).

## Shortages and overload

1,000 SIP calls, of which about 250 fit, with seeds 81103, 83105, 83106 and 84104.

| Workload | Calls in the fault's last sample (goal: 200) | p90 from 10 s on (1,000) | Dropped (0) | Calls 30 s after the recovery (950) |
|---|---|---|---|---|
| `disk-shortage` | **188**, 202, **186, 171** | 706, 713, 651, 673 | **7, 7, 2**, 0 | **934, 938**, 957, **940** |
| `cpu-shortage` | 244, 239, 220, 243 | 687, 780, 765, 925 | **6, 6, 3**, 0 | 969, 967, 977, 974 |
| `pool-shortage` | 274, 253, 310, 248 | 861, 746, 776, 658 | **2, 2, 4**, 0 | After 25 s: 966, 983, 976, 979 |

All twelve missed the benchmark's minimum of 14 words a reply, with 13.2-13.8. `0d96bea7` changed the apology after the last seed, and was not measured.

| Workload | Seeds | Goal | Runs |
|---|---|---|---|
| `surge-callbacks`, 600 calls (SIP, Twilio, SIP) | 82104-82106 | 99.9% settled; load 95%; p90 660 | 100% in each; at least 96.0, 96.8, 97.3%; 638, 638, 642 |
| `callback-faults`, 500 calls (SIP, Twilio, SIP) | 82111-82113 | All placed, in order | All 762, 771 and 728 rang. **Overtaken by at most 64, 15, 63 s** (p90 under 0.3 s). Unexpected rings **20**, 0, **20**. Unsettled people 5, 0, 4 of about 1,400 |
| `claims-outage`, 1,000 calls (native, SIP, Twilio) | 82114-82116 | None refused; each report filed once | None refused; all 1,167, 1,266 and 1,211 filed. The delay was not measured |
| `overload`, 2,000 native calls | 81103, 83103 | No worse | p90 632, 632; `e43f86a1` 633 |
| `stall`, 2,000 native calls | 81103, 83103 | No worse | p90 in the fault 1,088, 1,100; `e43f86a1` 1,195 |
| `burst`, 2,000 and 4,000 native calls | 81103, 82101 | No worse | Held 1,692 and 3,352, and refused 57 and 58% of attempts; `e43f86a1` held 3,355 of 4,000 and refused 58% |
| `catastrophe`, 12,000 SIP calls | 4503 | No drop | **1 dropped** of 18,805: shed as her answer began, she heard no apology in 9 s. p90 643, 828 in faults and 860 in the shortage. Nobody unsettled; 5,265 of 5,271 paid |

## The autoscaler

`benches/run_autoscaler.sh 1200 OUTPUT 0.65 FAULTS --transport sip` on 16 cores, with the hosts' data in memory. The time scale of 0.65 leaves less time to grow and to drain.
No call was dropped, no process restarted, the first three hosts were replaced, and `kiln archive verify` found no problem.

| Faults | Seed | Hosts at the peak; at the end | Refused in the ramp (goal: 0.1%) | p90 (660) | To a host's first call (10 s) | Violations |
|---|---|---|---|---|---|---|
| None | 82103 | 30; 3, and 3 still draining | 0 of 1,457 | 642 | 2.6-4.3 s | None |
| Only the first kill, because `nft` was missing | 82110 | 30; **9** | 0 of 1,463 | 636 | 2.6-6.2 s | None |
| All | 83100 | **33** processes; **6**, and 3 still draining | **4 of 1,469** | 637 | 2.5-**25.6 s**; 4 of 30 over 10 s | **362 `frames_lost`** |

The last run killed another host than the one that the script declared to the checker. That probably explains the lost frames, but the run was not repeated.
