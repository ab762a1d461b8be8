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
