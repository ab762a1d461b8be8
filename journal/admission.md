# Admission under CPU starvation and with too few workers

## Problem
Under overload, new calls must be refused and admitted ones must not slow down. Two cases broke that:

- 9,000 calls offered on 4 cores were admitted until the machine collapsed, and about 7,000 were dropped.
- With 15 of 24 `tts` and 18 of 24 `reasoning` workers for 1,000 calls, 992 were admitted and p90 was 1,770 ms.

Both have one cause. A call is cheap for its first 7 s, while the greeting plays, and reaches its full
cost, about three times as much CPU, at 14 s. An admitted call cannot be shed. Any rule that waits for
a symptom has therefore admitted 10 s of a ramp too many.

## CPU
The first idea was to refuse on the event loop's delay alone. A trace ruled it out: with 5,700 calls
admitted on a machine that held 3,000, a pass still came every 4-8 ms, against 3.5 ms when healthy. Three
seconds later it took 20-60 ms. The delay remains as a second rule, for CPU quotas and a saturated thread.

Idle time is linear in the load, so admission uses that, less a reservation for each new call.
`peak`, `--duration-scale 0.5`, 4 cores, data on tmpfs, one run a row:

| Offered | Idle cores kept | Reservation, millicores | Mean admitted | Dropped | p90 ms | Stutter |
|---|---|---|---|---|---|---|
| 9,000 | 1.1 | 0.25 | about 4,100 | 336 | collapse | |
| 9,000 | 1.1 | 0.6 | 2,722 | 0 | 683 | 0% |
| *Calls then became 40% cheaper* | | | | | | |
| 10,000 | 1.1 | 0.5 | 3,658 | 0 | 679 | 0.9% |
| 10,000 | 0.9 | 0.375 | 5,531 | 0 | 693 | 27%, invalid: generator 22 ms late |
| 10,000 (default) | 1.1 | 0.375 | 5,146 | 0 | 671 | 30%, invalid: generator 26 ms late |
| 10,000 (default) | 1.1 | 0.375 | 4,906 | 0 | 654 | 9.5% |
| 10,000 (default, with the playout buffer) | 1.1 | 0.375 | 5,314 | 0 | 655 | 0.5% |
| The same, another seed | 1.1 | 0.375 | 5,386 | 0 | 655 | 5.9% |

The last four rows have a turn wait that is 30 ms shorter. The machine settles at about 80% busy instead
of 72%, because the first burst overshoots and each dip admits more calls. That is enough for some stutter.

A larger reservation is not free: it refuses part of a steep ramp that would have fitted. 0.6 millicores
refused 17,131 attempts in a 15 s ramp to 40,000 calls on 32 cores, with 40% of the CPU idle, so the
reservation now falls with the core count. 0.28 still refused 803 in one such run, so it is 0.18 there.
A 15 s ramp to 3,000 calls on 4 cores, which use about half
of them, had 1,260 refusals at 0.5 and has 58 at the default. The reservation is a constant that was fitted
to a machine which also runs the workers and the callers. Scaling it by the measured load was considered and
not built: gateways cost as much for a new call as for an old one, so no one ratio fits every deployment.

Processes with a positive nice value count as idle time, so that a batch job does not close admission.
Compilers at nice 10 on the same cores still made a run collapse.

A review found two defects in the sampler. A cluster that itself ran at a positive nice value counted its own load
as idle, so nice time now counts as busy for such a controller. And the sampler opens `/proc/stat` five times a
second and treated an error as fatal, so a controller at its descriptor limit exited with all its calls
(reproduced with `prlimit --nofile`). It now keeps its last sample.

## Worker pools
Each controller limits its calls to 85% of its share of a pool, divided by the slots that a call needs.
Extrapolating from young calls was rejected after a trace: while they dictate policy numbers they need
about twice the usual `turn_detector` slots and almost no `tts`. So the estimate starts from a setting and
learns only from calls over 20 s old. The undersized fleet then admitted 810 calls at p90 716 ms, against
1,770 ms, in one run each. With much slower models, a cold start still overshoots unless the setting is raised.

## Refusals at the rated load
The 40,000-call storm on separate machines refused 1.2% of calls. The first guess was that network delay
had inflated the utilization. The controllers' counters show 4,919 refusals for `capacity`, 30 for `log`
and none for `utilization`, and 2,348 calls that left their controller. The likely cause is one or two
slow controllers: their calls filled the others' slack of 210 slots, and they advertised none of their own.
One controller was 3.3% of the rating. Nothing was changed, because the cluster had lost that capacity.

## Admission by headroom
Equal fixed shares failed in four ways: a burst of the whole rating gave a p90 of 1.5 s, a lost controller refused 2% of
calls in `node-faults`, a frozen one let 270 calls onto a rating of 200, and nothing measured gateways, replicas, the
journal or the claims system. In a virtual-time model, control by delay (AIMD or gradient) gave 2.9 s in the burst.
So each resource extrapolates from its utilization, and the rate is limited. Eight cores, one run each:

| Run | Before | After |
|---|---|---|
| `burst`, 4,000 calls: p90, worst window, mean concurrency | 1,430-1,510 ms, 2.7 s | 644 ms, 662 ms, 3,357 |
| `node-faults`, 2,000 calls: refused | About 2% | 0 of 3,731 |

| Question | Chosen | Alternative, not built |
|---|---|---|
| How does a controller learn the others' load? | Clients relay the sum. Without a report it keeps an equal share | A mesh between controllers |
| Where does a call ring? | At the controller, which counts exactly and serves all gateways oldest first | At the gateway, where every token would be raced for |
| What limits small clusters? | At least 32 calls at once and 10 a second for each controller | The plain rate answers 3 of 10 simultaneous callers on a rating of 10 |

Event loops alone do not show a machine that thousands of small processes are about to fill, so its cores remain a
resource. The first version counted other programs' load, and kept its last estimate while the machine was saturated.
Beside compilers it carried 597 of 4,000 calls at a p90 of 647 ms. It now counts only what the calls can explain.

The journal grows by 32 MiB segments. At 100 calls most 10 s windows show no growth, the limit recovered between
segments, and the journal filled in a virtual-time test. A 120 s window failed the same way once few calls remained.
The growth is now the largest over 10, 60 and 300 s.

## Starved roles
Each role in turn had 0.15 to 0.4 of one core, about half of what 1,000 calls use, and three times the rating of 2,000 SIP calls was offered. One run a cell,
on machines whose speeds differ by up to twice. Cells are mean calls, p90 ms, stutter and dropped calls.

| Role | Late wake-ups only | With the run-queue wait, weighted 1.4 |
|---|---|---|
| Workers (the measure is unchanged) | 1,507, 798, 1.9%, 0 | 1,766, 684, 0%, 0 |
| Controllers | 743, 750, 35%, 0 | 398, 665, 1.4%, 0 |
| Gateways (three, then six) | 666, 811, 89%, 0 | 1,377, 885, 87%, 7 |
| Replicas | 779, infinite, 0%, 1,399 | 602, infinite, 3%, 1,564 |

The wrong guess was that a loop's utilization is roughly linear. Six gateways on one core each showed 0.33 when they
used 85% of it, and 1.0 four seconds later, by which time 600 more calls had been accepted. The replicas' limit was
879 at first, but recovered at 50 calls a second whenever samples dipped under 0.5. A limit now barely rises while busy
samples recur, and a gateway that has been busy lets few calls ring.

With those changes and the CPU that 1,000 calls use (0.8, 0.4 and 0.4 cores), controllers gave 506, 650, 0% and 0,
gateways 865, 722, 60% and 0, and replicas 1,383, 3,942, 1.7% and 1,759. So starved controllers are safe but use only
half their CPU, gateways still stutter, and replicas still collapse. A replica's disk and archive threads are not
measured. The next thing to try is the idle share of each node's cores: CPU use rose steadily in these traces.

When the agent began to write a note for each turn, the queued notes counted as load on the claims system, and
`controller-faults` refused 44% of its calls. Requests that no caller waits for are now left out.

## Load that calls did not cause
A new cluster on three 8-core hosts admitted 321 of its first 666 calls. Idle workers reported 0.12-0.2, apparently from
their start-up, and are probed only every 5 s. Weighted by 2.5 and divided among no calls, that gave the minimum limit
of 128, which had recovered only to 1,500 after 45 s. Likewise, the upload of an archive backlog cut the limit to 1,400
of 2,000, and a short loss of CPU to the host held it at 45% of the rating. The changes, each tested in virtual time
except the workers' two:

- Under 32 calls, a loop's utilization is its baseline and gives no estimate. Calls get the range from there to the target.
  Ignoring small samples alone would leave a lasting baseline of 0.5 limiting the calls to 1.4 times their number.
- A worker's sample restarts at each new connection, and expires after 1 s.
- The backlog's rate halves at each sample above 0.4, down to the usual rate of uploads.
- A CPU's limit is at least the calls that it has just served with headroom, and up to a tenth more.

## CPU time of gateways and replicas
These roles now also compare their CPU time on a machine with that time plus the idle time of their cores. Summing the
run-queue waits of a replica's threads was rejected, because threads on separate cores would count as a full one. A role
is assumed to get a third of its cores, so that other programs cannot stop admission. A replica's CPU time is far from
linear (three used 0.14 cores for 350 calls and 0.21 for 1,500), so a starved one probably carries well under what it could.

One run a row, with a debug build on 8 cores that other programs also used, so the targets got less than their `cpu_share`.
The rows are not comparable with the earlier ones.

| Workload, rated for 2,000 SIP calls | Mean calls | p90 ms | Stutter | Dropped |
|---|---|---|---|---|
| `starved-logs` | 387 | 669 | 0.03% | 0 |
| `starved-gateways` | 382 | 739 | 88% | 0 |
| The same with 1,000 calls offered instead of 6,000, `--duration-scale 0.7` | 515 | 667 | 30% | 0 |

Gateways stutter even at their minimum of 64 calls each, so admission alone does not protect them. The likely cause is the
cost of refusing up to 1,000 INVITEs a second on the same core. Cheaper refusals are the next thing to try.

## One estimator, from traces
The rules above had become three CPU estimators, a ringing rule in the gateway and a rate in the log writer, and they still
missed in both directions. This time each loop's samples were traced, beside a real-time thread on every core that
reported stalls of the host. All runs are on 8-core AMD EPYC virtual machines, whose speed varied by up to twice
within an hour. One run a figure.

First each starved role got a slow ramp with no limit, to find where calls suffer:

| Role and CPU | Harm starts at | Used share of that CPU | Mean pass |
|---|---|---|---|
| Gateways, 0.8 | 950 calls | 0.88 | 4 ms |
| Controllers, 0.4 | 1,300 | 0.88 | 4 ms |
| Workers, 0.2 | 1,300 | 0.9 | 7-15 ms |

A loop's busy share was useless: 0.37, 0.57 and 0.09 at those points. Its mean pass was the same for gateways and
controllers, and `1 - 3 ms / pass` was nearly proportional to the workers' calls (0.20 at 560, 0.31 at 1,080, 0.39 at 1,240).
So every resource now reports a saturation to one `LimitEstimator`.

| Tried | Result |
|---|---|
| No discount for new calls, because CPU use looked concave | Wrong. 25,000 offered: p90 6,050 ms, 332 dropped. The workers' load starts at 9 s |
| A limit that rises as fast as it falls | In that run a quiet moment took the calls from 8,886 to 11,118 |
| New calls count half, everywhere | 25,000 offered: p90 644 ms, none dropped. But starved controllers carried 436 calls of about 1,300 |
| The discount depends on the other roles' share of the cores, and ends near the rating (kept) | p90 648 ms; starved controllers 1,354 |
| The median of 12 samples | It missed a replica's upload bursts. Starved replicas took 1,625 calls and dropped them. The mean, with a target of 0.7 instead of 0.8, dropped none |
| Unpinned, niced or `SCHED_IDLE` workers, at 8,000 calls | All stuttered in 23-92% of turns. The cores were simply full |
| Gateways up to 0.88 of their cores | 5-6% stutter. Calls that start together cost an eighth more after a minute |

The old code gave p90 1,090 ms with 25,000 offered, but there the generator shared the cores, as in the first row.

## Stutter that was not overload
One stall of 40 ms in one of six gateways is already about 0.5% of a run's turns. The host's stalls explained none of these:

| Cause | Evidence | Change |
|---|---|---|
| Refusing | Three times the rating is 3,000 INVITEs a second. They took 0.36 of 0.8 cores, three quarters of it in the parser; 533 calls stuttered in 15% of turns | A scan of the header lines, 0.17 cores; reading in batches, about 0.08 |
| The descriptor table | Opening the 256th and 512th socket blocked a process with threads for 25 and 38 ms | It grows at start |
| Heap growth | A huge page took 6-9 ms to fault in, and starved controllers stalled for 50-230 ms only while their memory grew: 9% stutter | Faulting in the rated calls' memory at start, 4.4%; then pauses between the reserve's faults |

A fixed bound of 20 ms on a pass was not built. A loop must read all its input before it runs timeouts, or the agent
could start over speech that is still in a socket. The work that comes in bursts is bounded by count instead: takeovers,
adoptions and a gateway's commands.

## Disk bandwidth
With group commit a disk is always busy, so the signal is the sync delay: `delay = fixed / (1 - utilization)`. That fails on
a throttled disk. With a cap of 150 MiB/s, enough for about 2,800 calls, and 4,000 offered:

| Signal | Calls | Result |
|---|---|---|
| Sync delay alone | 3,387 | 1.2 ms at 2,680 calls, then 400 ms for the rest of the run; at least 77 dropped |
| With padding for a third more calls | 2,672 | p90 638 ms, worst window 686 ms, none dropped |

A test at start was rejected: it would write hundreds of megabytes for every test cluster, while thousands of workers start,
and a low reading would refuse calls for good. A setting would leave the default unsafe. Padding costs nothing in a
steady state, and never exceeds the rated load.

## Disk space
`full-disks` seemed impossible to pass, and [was passed later](bugs/full-disks.md). Its 500 calls write 6.8 MB/s to each replica and almost none ends within the 70 s, so they need
476 MB of the 419 that are free. Without the agent's audio they would need 330 MB, and 285 are usable. Transferring calls early
to make the space last for another 60 s would save a fifth of them (calculated), and end calls needlessly in every shorter
outage. `low-disk-space` has the same disks with a working archive, and dropped none of 1,000 calls.

With a quota that fills in 5 minutes, a third of it was padding from sealing the segments every minute. And when the
archive returned, calls were refused for the claims system, apparently because the waiting payouts of callers who had left
counted as its load.

## Starved roles with the one estimator
One run a row. The last column is a steady load of 1.25 times the calls, with the estimator's limits turned off.

| Role and CPU | Mean calls | p90 ms | Stutter | Dropped | A quarter more calls |
|---|---|---|---|---|---|
| Gateways, 0.5 | 713 | 639 | 0% | 0 | 4.1% stutter, before gateways faulted in their heap at start |
| Controllers, 0.3 | 951 | 648 | 0% | 0 | 3.5% stutter |
| Workers, 0.2 | 1,386 | 647 | 0.52% | 0 | 683 ms and 0.03%, so admission stops too early |
| Replicas, 0.3, planned at 0.86 | 655 | Infinite | 1.6% | 1,669 | |
| The same at 0.75, with steal | 327 | 635 | 0% | 0 | |
| The same at 0.75, with steal only after admission | 1,007 | Infinite | 0% | 1,532 of 1,608 | |
| The same at 0.65 (kept), on a faster, busy machine | 1,855 | 713 | 1.1% | 0 | |

A replica's CPU time barely rises with its calls, so it predicts their limit poorly, and a replica that runs out collapses.
1,800 Twilio calls offered to three gateways on one core stuttered in 2.0% of turns with 1,287 admitted. With the
gateways' heap faulted in, on a slower machine, it was 0.56% with 1,003.
