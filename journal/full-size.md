# Where the time goes at full size

**Question.** On loopback, 40,000 calls meet every goal. What do ordinary virtual machines add, and does the number of calls set a limit?

Each figure is from one run. Limits are counted or estimated. [Noisy machines](noisy-machines.md) has the tools that reproduce these runs' faults on one machine.

## Baseline, at `e43f86a1`

`peak` with mutual TLS on 243 virtual machines of 3 or 4 cores: 88 gateways (40 in zone 0), 24 controllers, 24 log replicas, 18 machines
with 3,042 workers, 9 stand-ins for S3, and 80 generators. Packets crossed software tunnels, which took 0.5 to 1.4 cores of each machine.
The hypervisors stole 7% of the median machine's CPU, 24% at the 90th percentile and 56% at worst. The machines' speeds differ by up to a factor of two.

In each run 7 to 17 generators were late or dropped packets, so **all three were invalid** by the rule of the time. Only the last row leaves them out.

| | 40,000 SIP calls | The same, zone 0 frozen from 55 to 80 s | 100,000 native calls, 7,584 workers |
|---|---|---|---|
| Voice-to-voice p50, p90, p99 in ms | 572, 706, 4,739 | In the fault: 673, 3,416, infinite | 567, 693, 4,735 |
| Stutter | 19.8% | In the fault: 75% | 19.5% |
| Dropped calls | 0 | 3,282 | 0 |
| Takeovers; changes of gateway | 23,686; 1,010 | 67,637; 32,893 | 83,633 takeovers |
| Approvals paid | 99.6% | 99.4% | 94.1% |
| Cores of gateways, controllers, log, workers | 27.7, 11.4, 8.6, 14.2 | 25.8, 11.6, 8.6, 13.7 | 0, 29.3, 24.5, 34.8 |
| `frames_lost`, `stale_audio`, `talk_overs`, `actions_uncommitted` | 105, 53, 29, 0 | 14, 604, 176, 6 | None |

The frozen zone was killed afterwards, which excused 1,120,753 frames. At 100,000 calls, sequence requests were retried 188,612 times, and nearly all unpaid approvals ended up parked.

CPU grows in proportion to the calls up to 100,000. So their number is no limit; short pauses and failovers are.

### One turn

Median milliseconds after the caller's last word, in virtual time. The log, playout and loopback add 6 to 16 ms. The limit is that of the best
single turn policy for the reference profile, at 0.4% cut-offs and 4% early starts.

| Turn | Final transcript | First words | First audio | Wait ends | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|
| Typical | 275 | 356 | 487 | 300 | 499 | 480 | 14% |
| p90 | 275 | 298 | 420 | 620 | 629 | 624 | 83% |
| Slowest 1% | 274 | 3,955 | 4,381 | 4,720 | 4,725 | 1,904 | 98% |

The typical turn waits for the models, and the slow ones for the policy. The machines added about 75 ms to p50 and p90.

### The machines

The median machine of each role without a fault, in percent of one core. For the rest of the time it waited for input.

| Role | Computing | Kernel, mostly sockets | Waiting for a core | Disk |
|---|---|---|---|---|
| Gateway | 11 | 21 | 6 | |
| Controller | 36 | 15 | 20 | |
| Log replica | 22 | 14 | 4 | 71 MB/s, busy 12% of the time |
| 169 workers | 62 | 17 | 127 | |

| For each call's 20 ms | Workers | Controller | Log | SIP gateway |
|---|---|---|---|---|
| Measured on one machine, µs | 4.9 | 3.7 | 2.9 | 8.4 |
| Limit, µs | 1.2 | 1.4 | 0.9 | 6.0 with sockets |

A call wrote 54.9 kB a second to disk: 40.0 of entries, 12.5 of archive, 1.6 of checkpoints and 0.8 of padding.

### The loss of a zone

| Time from the fault until | Half | 90% | All | Why the last were last |
|---|---|---|---|---|
| A surviving gateway has its final load | 2 s | 13 s | 14 s | 25 of the 48 took the first 23,779 calls, and about 5,700 of these moved again from 5.5 s on |
| A call has its new leg | 0.9 s | 9.4 s | 33 s | The same second moves |
| The caller hears the agent again | 2.0 s | 4.8 s | 9.1 s at p99 | Saturated controllers were over 80 ms late, so no audio passed the fence |

A surviving controller's loop ran for 78% of the time, and waited for a core for another 14%. The limit is about 0.75 s: on an idle machine,
detection took 0.55 s and the new leg had audio at 0.73 s.

### Causes

| Finding | Cause |
|---|---|
| Half of the stutter, and the takeovers | Audio left the controller only 40 ms ahead, behind a fence of 80 ms, and 160 ms of silence marked a controller as down |
| The other half | The gateway's own pauses |
| Dropped calls | The fence again, once controllers were saturated |
| Saturated survivors | A moved call's frames took the slow path for up to 65 s, which was 26% of the controllers' user time |
| `actions_uncommitted` | Kiln's fault: an announcement counted as heard when it was sent, so a late one shortened the time to object |
| `stale_audio`, `talk_overs`, `frames_lost` | See [noisy machines](noisy-machines.md#the-verdict) |

## With two fence ages, at `7d6d49c6`

**Question.** Injected pauses cannot show how real hosts steal CPU. Do the long fence and the standby threads bring the stutter
near the floor, and what limits a zone's silent loss once the fence no longer does?

**Answer.** No. The controllers are saturated without any fault, most likely by the mesh between them and the gateways.

The layout is the baseline's, with 18 log replicas: 237 machines, of 4 cores for workers and generators and 3 for the rest. The hosts were
**noisier than the baseline's**: they stole 11-18% of the median machine's CPU, and 30-56% at the 90th percentile. So the two columns
do not isolate the code's change. The commit has the new playout, dialogue and turn policy, but neither the fast path after a move nor the log's later savings.

**Neither run is valid.** In `peak`, 17 of 80 generators were late or dropped packets, one more than the rule allows; the figures include them.
In the zone's run the history check had not finished when its time ran out, and the results of only 18 generators were saved, so it has no verdict on violations.

| | Goal | `peak` | Baseline | `silent-zone-loss`, 18 generators | Baseline |
|---|---|---|---|---|---|
| Mean calls | 39,200 | **36,228** | | About 35,000 | |
| Attempts refused, with redials | 0.1% | **61%** | | **73%** | |
| p50, p90, p99 in ms | p90 660; 1,000 in the fault | 603, **830**, 2,671 | 572, 706, 4,739 | In the fault: 1,269, **5,263**, infinite | 673, 3,416, infinite |
| Cut-offs | 0.4% | **0.44%** | | | |
| Stutter | 5%, and 1.5 times the floor | **16.8%** | 19.8% | | |
| Its floor: bare senders as received; as written | | 5.95%; 0.30% | | | |
| Dropped calls | 0 | **4** | 0 | **287 of 8,194** | 3,282 |
| Takeovers; changes of gateway | | 13,351; 352 | 23,686; 1,010 | 138,870 and 93,755 failed ones; 19,508 | 67,637; 32,893 |
| Dead air after the fault: p50, p90, p99 in s | 1, -, 3 | | | **2.6**, 5.3, **8.7** | 2.0, 4.8, 9.1 |
| A new leg: p50, p90, p99 in s | p99 1 | | | 1.5, 2.6, **30** | 0.9, 9.4, last 33 |
| Cores of gateways, controllers, log, workers | | 23.8, 12.6, 8.3, 9.3 | 27.7, 11.4, 8.6, 14.2 | | |
| `frames_lost`, `stale_audio`, `talk_overs`, `actions_uncommitted` | 0 | **121, 1, 51, 1** | 105, 53, 29, 0 | Not checked | 14, 604, 176, 6 |

### One turn

| Median ms after the last word | Final transcript | First words | First audio | Wait ends | Sent | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|---|
| Typical | 309 | 359 | 523 | 430 | 552 | 600 | 480 | 18% |
| p90 | 345 | 497 | 698 | 471 | 747 | 816 | 624 | 11% |
| Slowest 1% | 326 | 2,324 | 2,820 | 2,921 | 3,218 | 3,379 | 1,904 | 85% |

On one machine the policy's wait decides two thirds of the turns at p90. Here it decides a ninth: those turns wait for hops. Frames were
acknowledged after 200 ms at p90, 400 ms at p99 and 850 ms at p99.9, which is past the gateway's lease.

### The machines

| Median, % of one core | Computing | Kernel | Waiting for a core | Stolen from the host | Disk | Whole host busy, with its tunnel |
|---|---|---|---|---|---|---|
| Gateway | 13 | 14 | 14 | 12% | | 39% |
| Controller | 40 | 17 | 21 | 11% | | 66% |
| Log replica | 30 | 16 | 42 | 14% | 68 MB/s | 43% |
| 169 workers | 31 | 21 | 144 | 18% | | 28% |

The gateways' own pauses are no longer the cause. Standby threads ran 4,407 passes and left 402 pauses uncovered, while the fence held audio 165,058 times.

### What stands in the way

| Finding | Evidence | Next |
|---|---|---|
| A controller's cost is per message, and the mesh makes messages small | With 1,650 calls its loop was 88% busy at the median, 5 s before the fault. A frame costs it 6.9 µs, about twice its cost on loopback. Each of 88 gateways may send it 250 batches a second and get 125, and 75 when idle: up to 33,000 messages for 82,000 frames (counted). Its tunnel took another 1.4 cores | Give each gateway a few controllers, so that batches are large and idle links are quiet |
| Admission follows that saturation | The cluster's limit was 34,600, and the controllers' own ranged from 17 to 2,462. Gateways' ranged from 64 to 10,000 | Budgets that noise does not move |
| Moves feed on themselves | 8,165 rebalancing moves before the fault. 11 s into it, survivors had 45 to 4,756 calls, loops were 98% busy and 26,171 calls had left a live controller. 30 s after it, 127,240 had, and 93,755 takeovers had failed | Move a call only to a controller that has the budget, and only once |
| `tts` is short by a third | Its utilization rose from 0.80 to 1.44 | Keep synthesized audio across a move |
| A returning zone overloads the log | Replicas held 2-6 GB of journal. For over 200 s after the run, most reads of two groups by 80 checkers failed with "no reachable quorum" | Not traced |

Half of the surviving gateways had their final load 3 s after the fault, 90% after 22.5 s and all after 24 s. Their acknowledgements did not return to normal while it lasted.

## A tenth of the size, at `cefc4303`

**Question.** Is the mesh what saturates a controller on these machines? With 9 gateways instead of 88 and the same calls on each machine, what
does a controller cost, which packets remain, and what causes the stutter that is left?

`peak` with 5,000 SIP calls on 29 machines, one run. The script stopped the archive before the history check, so it has no verdict, and its figures are of the steady period.

| | 5,000 calls, 9 gateways | 40,000 calls, 88 gateways |
|---|---|---|
| p50, p90, p99 in ms | 510, 660, 2,245 | 603, 830, 2,671 |
| Stutter; its floor | 0.94%; 0 | 16.8%; 5.95% |
| A controller with about 1,650 calls: computing, kernel, whole host | 35%, 11%, 39% | 40%, 17%, 66% |
| Stolen from the median gateway; log replica; workers' host | 5%; 2%; 2% | 12%; 14%; 18% |
| Calls that changed controller | 58 | 16,879 |

**Answer.** The mesh costs a controller about 11% of a core and its tunnel 70% more. The rest of the difference is the hosts, which steal more
from a larger cluster. A packet costs the tunnel about twice what it costs Kiln, so a gateway's host is three times as busy as the gateway.

## With few links and steady budgets, at `df66a7bb`

**Question.** Gateways now use a few controllers, calls move only once, and pauses do not move the budgets. Does the cluster admit 40,000 calls,
and what limits the silent loss of its busiest zone now?

`silent-zone-loss` on 243 machines: the layout above, with 30 controllers of 4 cores. The 80 generators are the quietest of 88, by their stolen time in a test of 4 s.
Hosts stole 4-5% at the median and 13-16% at the 90th percentile. **The run is valid**, with 7 invalid generators.

| | Goal | Measured | Baseline |
|---|---|---|---|
| Dropped calls | 0 | **38** of 40,588 | 3,282 |
| A new leg: p50, p90, p99 in s | p99 1 | 0.9, 1.6, **25** | 0.9, 9.4, last 33 |
| Dead air after the fault: p50, p99 in s | 1, 3 | **1.6, 4.4** | 2.0, 9.1 |
| p90 in the fault; outside it, in ms | 1,000; 660 | **2,086; 808** | 3,416 |
| The fullest surviving gateway, over the mean | 1.3 | **1.44** | |
| Stutter outside the fault; its floor | 5% | **15.7%**; 3.5% | 19.8% |
| `frames_lost`, `stale_audio`, `talk_overs` | 0 | **1, 6, 84** | 14, 604, 176 |
| Approvals paid during the run | 98% | **79%**; the rest were parked | 99.4% |
| Takeovers | About 13,000 | 14,076 | 67,637 |
| Half, 90% and all survivors have their calls, in s | 0.75 | 2, 2, 2 | 2, 13, 14 |

| Mean ms after the last word | Final transcript | First words | First audio | Wait ends | Sent | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|---|
| Typical | 275 | 342 | 461 | 415 | 503 | 567 | 480 | 23% |
| p90 | 309 | 416 | 587 | 491 | 706 | 798 | 624 | 33% |
| Slowest 1% | 319 | 1,864 | 2,237 | 2,602 | 2,767 | 2,897 | 1,904 | 93% |

| Median, % of one core, outside the fault; in it | Computing | Kernel | Waiting for a core | Disk, MB/s | Whole host busy |
|---|---|---|---|---|---|
| Gateway | 11; 15 | 13; 17 | 17; 27 | | 44; 53 |
| Controller | 37; 47 | 13; 16 | 6; 6 | | 45; 48 |
| Log replica | 30; 27 | 16; 17 | 41; 36 | 68; 67 | 51; 46 |
| 169 workers | 35; 49 | 16; 20 | 77; 365 | | 32; 39 |

**Answer.** The cluster admitted 39,850 calls, refused one before the fault, and moved each call once. A controller's loop was 51% busy before the fault and 73% in it.
What remains is mostly the log:

| Finding | Evidence |
|---|---|
| Slow acknowledgements expire the gateways' leases, which mutes durable audio. The next run shows that this is a small part | The fence held audio 400 times a second before the fault, and 15,000 times in it and for 40 s after. With two replicas, the slower one sets the pace |
| A slow archive keeps a returned replica out | One stand-in for S3 shared its machine with the claims system. The two groups that used it never freed their journals (6 GB), their returned replicas rejected 3.3 million runs each, and one group had 36 of the 43 drops on all generators |
| `tts` needs 115% of the surviving slots | 85,000 deferrals in 20 s |
| The zone's return moves calls again | 713 changes of gateway, and 31,000 failed takeovers |
| Each worker recomputes its controllers when a zone falls silent | Workers waited 3.6 cores for a core |

## On noisier hosts, at `f18ea6e3`

**Question.** With balanced uploads, an archive stand-in of its own, shedding and cheaper takeovers, does the zone's loss drop no call?

`silent-zone-loss` on 251 machines: 24 log replicas, 5 cores for each host of workers, 10 stand-ins for S3 and a machine for the claims system.
Hosts stole 10-14% at the median, and the floor of stutter was three times that of the previous run. **The run is invalid**: 18 of 80 generators
were late or dropped packets, and the figures include them.

| | Goal | Measured | At `df66a7bb` |
|---|---|---|---|
| Dropped calls; shed calls | 0 | **100** of 44,231; 0 | 38 |
| p90 by 10 s before the fault; in it; after it, in ms | 660; 1,000; 660 | 732, 780; **2,167, 1,248, 1,339**; 972, 976, 986, 922 | 671, 694; 2,247, 1,200, 1,210; 2,290, 883, 994, 779 |
| Dead air after the fault: p50, p99 in s | 1, 3 | **1.6, 4.4** | 1.6, 4.4 |
| Surviving gateways' calls: least, median, most | Most 1,080 | 84, 892, **1,495** | 358, 838, 1,205 |
| Stutter outside the fault; its floor | 5% | **25.9%**; 10.4% | 15.7%; 3.5% |
| Approvals paid during the run | 98% | 98.7% | 79% |
| `frames_lost`, `stale_audio`, `talk_overs`, `actions_uncommitted` | 0 | **4,438, 1, 30, 1** | 165, 7, 103, 0 on all generators |

| Mean ms after the last word | Final transcript | First words | First audio | Wait ends | Sent | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|---|
| Typical | 288 | 348 | 480 | 414 | 512 | 585 | 480 | 20% |
| p90 | 335 | 467 | 642 | 489 | 725 | 856 | 624 | 24% |
| Slowest 1% | 431 | 1,872 | 2,296 | 2,382 | 2,833 | 3,050 | 1,904 | 78% |

The median machines were within a few points of the previous run's. Half of the surviving controllers had their calls after 1 s, 90% after 8.5 s and all after 12.5 s.

**Answer.** No. The log now keeps up, and the zone's return no longer doubles p90. The spread of calls is the limit:

| Finding | Evidence |
|---|---|
| Placement by measured limits piles calls on the fastest hosts | Before the fault, controllers had 377 to 1,750 calls. 30 s after the return, a survivor still had 1,450 calls and the median gateway 130 |
| A gateway's budget does not see its host's network path | Gateways with over 1,000 calls advertised up to 1,800 |
| **The lease was a wrong guess** | It began 8% of the fence's holds, and an unjudged sound 2%. The rest follow the gateways' own pauses and long iterations, after which audio also waits until the input has been read and the uplinks are sent |

The payout's caller heard "5000" whole and 14 of the 18 frames of "pounds"; the other four never arrived, and the checker allows two. She then keyed 5000 herself, so the payout was right. The `frames_lost` are not
traced. Invalid generators, whose own dropped packets cannot be reconciled, had all but one of them in the previous run.

## Six full gateways

**Question.** At a survivor's load, a gateway's loop is 65% busy while it computes for 32% of the time: the rest is spent waiting for a core.
Its own writes wake the host's tunnel, which one machine does not have. Does a higher priority or a longer tick remove that, and which causes of gaps remain?

`peak` for six minutes with 900 SIP calls on each of six gateways, at `25846b74`, on 31 machines that lost 7-16% of their CPU. The variants alternated every 30 s. One run, invalid by 3 of 11 generators.

| Gateway's loop | Waiting for a core | Loop busy | Host's CPU, % of a core | Stutter in each 30 s |
|---|---|---|---|---|
| Ordinary priority, 4 ms tick | 11-12% | 59-60% | 151-153 | 7.8%, 2.0% |
| Ordinary priority, 10 ms | 9-11% | 55-57% | 143-149 | 5.6%, 7.4%, 5.1% |
| `SCHED_FIFO`, 4 ms | 0 | 56-59% | 140-146 | 21.4%, 6.1% |
| `SCHED_FIFO`, 10 ms | 0 | 50-52% | 138-140 | 8.8%, 5.6% |

**Answer.** Neither helps: both save about 5% of the host's CPU, and the stutter follows the stolen time. Neither was kept. The whole run had 7.6%, and its floor 9.5%.

| Gaps that the gateways made | Count | Outcome |
|---|---|---|
| The caller's input had been unread for 40 ms | 4,463 | A stall of 36 ms is not audible, but it held every frame for another iteration, which was. The limit is now 60 ms (`7537264d`) |
| The lease expired | 3,134 | Nearly all in one pause of the only log group |
| The gateway did not run | 1,866 | |
| An unjudged sound | 33 | |

Both of the run's `talk_overs` were restarts after a gap. The controller needs three frames to detect speech, and the short fence added 80 ms. A start now waits until the controller has handled a sound's first 60 ms.

## Growth to 40,000 native calls

**Question.** One machine has shown 9 hosts and 66 calls. When 57 hosts join in four minutes, do the pools take the calls as they come, with none refused or dropped?

`growth` at `7537264d` on 118 machines, which lost 7-23% of their CPU at the median. 6 controllers, 6 replicas and 3 hosts of workers start, and 24, 18 and 15 more join from 20 to 260 s.
One run, valid with 27 of 32 generators.

| | Goal | Measured |
|---|---|---|
| Calls at 340 s | 40,000 | 40,006 |
| Refused | 0.1% | **0.57%** |
| p50, p90, p99 in ms | p90 660 | 531, **698**, 2,243 |
| Dropped | 0 | **1** of 53,498 |
| Violations | 0 | 0 on all generators |

**Answer.** They do, but each new controller was the emptiest, so it got every new call, and answered only its share. Up to 280 calls rang there for 5 s, and the client gave up at 6 s.
A new call now avoids a ringing controller (`cfa88ec2`). The dropped call was a transfer that her objection had caused, and whose announcement she interrupted four times.
The first attempt did not start: the stand-in for S3 forwarded in a loop when two hosts created one object at once.

## With an even spread, at `2d1d90fc`

**Question.** Calls are now spread by their counts, a muted call leaves a late log group, `tts` has less to do and inaudible stalls stay so.
Does a zone's loss drop no call, and does `peak` meet its goals in a valid run?

The 251 machines of the run at `f18ea6e3`, with the quietest 80 of 85 generators. Hosts stole 5-18% at the median of each role. One run of each workload. **Both are valid**,
with 10 and 15 invalid generators.

| `peak` | Goal | Measured | With all generators | Baseline, invalid |
|---|---|---|---|---|
| p50, p90, p99 in ms | p90 660 | 535, **699**, 2,617 | 536, 702, 2,636 | 572, 706, 4,739 |
| Cut-offs | 0.4% | 0.37% | 0.37% | |
| Stutter; its floor | 5%, and 1.5 times the floor | 4.23%; 3.05% | 5.99% | 19.8% |
| Refused | 0.1% | **0.12%** | 0.12% | |
| Dropped | 0 | **2** of 39,445 | 2 | 0 |
| `frames_lost`, `stale_audio`, `talk_overs` | 0 | **3**, 0, **2** | 3, 0, 2 | 105, 53, 29 |
| Calls that changed controller; gateway | | 4,918; 42 | | 23,686; 1,010 |
| Cores of gateways, controllers, log, workers | | 18.6, 11.4, 6.6, 9.5 | | 27.7, 11.4, 8.6, 14.2 |

| `silent-zone-loss` | Goal | Measured | At `df66a7bb` | Baseline |
|---|---|---|---|---|
| Dropped | 0 | **2** of 36,257 | 38 | 3,282 |
| A new leg: p50, p90, p99 in s | p99 1 | 0.8, 1.6, **31.5** | 0.9, 1.6, 25 | 0.9, 9.4, last 33 |
| Dead air after the fault: p50, p99 in s | 1, 3 | **1.3, 4.4** | 1.6, 4.4 | 2.0, 9.1 |
| p90 in the fault; outside it, in ms | 1,000; 660 | **1,852; 717** | 2,086; 808 | 3,416 |
| The fullest surviving gateway, over the mean | 1.3 | 1.17 | 1.44 | |
| Stutter outside the fault; its floor | | 7.4%; 10.2% | 15.7%; 3.5% | |
| `frames_lost`, `stale_audio`, `talk_overs`, `words_lost` | 0 | **7, 1, 27, 2** | 1, 6, 84, 0 | 14, 604, 176, 0 |
| p90 by 10 s from the fault on, in ms | | 2,466, 1,589, 1,106, 930, 750 | 2,247, 1,200, 1,210, 2,290, 883 | |

| `peak`, mean ms after the last word | Final transcript | First words | First audio | Wait ends | Sent | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|---|
| Typical | 266 | 341 | 465 | 416 | 496 | 532 | 480 | 17% |
| p90 | 305 | 436 | 599 | 494 | 642 | 691 | 624 | 26% |
| Slowest 1% | 260 | 1,830 | 2,847 | 3,180 | 3,375 | 3,461 | 1,904 | 90% |

| Median, % of one core: `peak`; in the fault | Computing | Kernel | Waiting for a core | Disk, MB/s | Whole host busy |
|---|---|---|---|---|---|
| Gateway | 10; 12 | 11; 14 | 7; 19 | | 34; 34 |
| Controller | 28; 35 | 11; 13 | 6; 7 | | 37; 41 |
| Log replica | 15; 16 | 11; 14 | 15; 24 | 49; 50 | 34; 36 |
| 169 workers | 32; 34 | 19; 16 | 61; 52 | | 23; 23 |

| Seconds from the fault until | Half | 90% | All | The last |
|---|---|---|---|---|
| A surviving gateway has its calls | 2.5 | 8.5 | 8.5 | Its host lost 46% of its CPU |
| A surviving controller has its calls | 13 | 13.5 | 19 | Most calls had moved at 2 s. About 2,700 moved again from 10 to 15 s |

**Answer.** Nearly. No machine is half busy, so what remains is waiting:

| Miss | What stands in the way |
|---|---|
| p90 of `peak` | The way to the caller and back takes 49 ms at p90, against about 12 on one machine, and each of the six hops to workers crosses hosts that lose a seventh of their CPU |
| The gateways' own gaps | 74% are expired leases, where the log acknowledged nothing for 500 ms. Pauses and unread input are 13% each |
| p90 in the fault | `tts` was asked for 107-127% of the surviving slots. It is 70% busy without a fault, and up to 83% when the ramp ends |
| The four drops | Three callers hung up in dead air, two of them during a takeover; no filler reached them. The fourth hung up after a failed transfer. The stalls are not traced |
| 4,918 calls changed controller without a fault | They moved in waves of 300 to 1,000, probably by the new rule for muted calls. Whether that helps or harms is not measured |
| `frames_lost` | All four calls were hung up by the agent. Up to five frames were still in the network when the gateway stopped receiving, and the BYE took 0.2 to 1.3 s |
| `words_lost` | A frozen gateway delivered her first "thanks, goodbye" as the call closed. She had repeated it |
| `talk_overs` | In both of `peak`'s, the network held her speech for 110 to 230 ms, and the checker knows a packet's departure only to within 60 ms. The others are not traced |
