# How many calls one machine holds

## Problem
The goal was `peak` at 40,000 calls on one 32-core machine that also runs 3,000 workers, the load
generator and the checker. At first 20,000 calls were valid and 30,000 were not. Now 40,000 are, while the
virtual machine's host is quiet.

Runs use `--duration-scale 0.5`, or 0.2 at 100,000 calls, with real syncs. Cores are controller, log, worker and
generator. "Steal" is the time for which the virtual CPUs waited for the host's, summed over a run.

## First attempt
"Tuned" means the archive on tmpfs, `log.replica.checkpoint_interval_ms=4000` and
`controller.log_writer.linger_ms=80`.

| Calls | Setup | Commit | Cores | Result |
|---|---|---|---|---|
| 4,000 | Defaults | f3ae3e5 | 0.77, 0.56, 1.07, 0.87 | Valid, p90 675 ms |
| 20,000 | Defaults | f3ae3e5 | 4.34, 2.36, 5.62, 4.18 | Valid, p90 711 ms, acknowledgement p99 201 ms, 49 KiB of controller memory a call |
| 20,000 | `zone-loss`, tuned | bc8c11b | 4.13, 2.43, 5.19, 3.43 | Valid, p90 676 ms, 6,703 takeovers with failover p99 448 ms, none dropped |
| 30,000 | Tuned, 12 controllers | bc8c11b | 6.34, 3.96, 7.56, 4.68 | Invalid: generator 77 ms late, p90 2 s, 116,000 resumes, 3 dropped |
| 40,000 | Defaults | f3ae3e5 | 6.08, 4.35, 3.64, 7.67 | Invalid: collapsed within 20 s with 67 tasks waiting for the disk, 58,048 dropped |
| 40,000 | Journals on tmpfs too, 12 controllers | 2d2f113 | 7.26, 8.24, 6.22, 7.65 | Invalid: CPU 95% busy, 7,151 dropped |
| 40,000 | Tuned, 12 controllers | bc8c11b | 7.06, 5.03, 7.71, 5.89 | Invalid: 246,000 resumes, 2,450 dropped |
| 100,000 | Tuned, scale 0.2 | bc8c11b | 11.46, 9.13, 2.57, 6.88 | CPU saturated within 10 s, then the disk; 66,321 dropped |

CPU was the limit: 20,000 calls took half of the machine, and removing the disk did not help. The last run also
reported violations, which were [reads of unfinished logs](bugs/starvation.md).

The cost of a call then fell by over 40%, through [the heap](heap.md), [the workers](worker-wake-ups.md),
[the controller](controller-cpu.md), [the generator](load-generator.md) and the log.

## Pinning
At 30,000 calls, 21% of the CPU had been idle while about 50 tasks were runnable, because this kernel packs tasks
on few cores. These runs have 40,000 calls; all but the first have 12 controllers and no CPU admission.

| Workers | Commit | Steal | Cores | p90 ms | Generator late, p99 ms |
|---|---|---|---|---|---|
| Unpinned | 6ade9e9 | 3 s | 5.90, 3.53, 5.40, 4.33 | 678 | 8.2 |
| Unpinned | 6ade9e9 | 59 s | 6.16, 3.49, 5.92, 4.12 | 700 | 9.4 |
| Unpinned | 309a8ee | 211 s | 5.80, 3.59, 5.44, 4.09 | 2,109 | 494: invalid, 51 dropped |
| Each on one of 32 cores | 6ade9e9 | 5 s | 5.62, 3.30, 5.38, 3.87 | 678 | 2.4 |
| The same | 309a8ee | 1 s | 5.07, 3.27, 5.09, 3.44 | 678 | 2.2 |
| The same, fat LTO | 309a8ee | 122 s | 5.61, 3.38, 5.25, 3.58 | 800 | 11.0 |
| Each on one of the last 12 | 309a8ee | 3 s | 5.10, 3.24, 4.89, 3.43 | 677 | 2.2 |

The first run refused 17,131 calls in its ramp with 40% of the CPU idle, so a new call's CPU reservation was lowered.

Workers are now pinned over all cores from 10,000 calls. The evidence is thin, since only one unpinned run had a
quiet host. Pinning changed nothing at 4,000 calls, or at 2,000 on four cores. Twelve cores saved 4% of the workers'
CPU, but that share fits only one workload. Pinning controllers and raising the workers' niceness were not tried:
admission measures idle time on a controller's own cores, and counts niced time as idle.

## Link-time optimization
Alternating runs of c584482, with defaults, at 40,000 calls. None had a violation.

| LTO | Steal | Cores | Result |
|---|---|---|---|
| Thin | 70 s | 5.95, 3.58, 5.57, 4.60 | Invalid: generator 320 ms late, p90 728 ms, 11,937 refused |
| Fat | 23 s | 5.70, 3.32, 5.35, 4.20 | Valid, p90 650 ms |
| Thin | 64 s | 6.19, 3.53, 6.00, 4.41 | Valid, p90 726 ms, 124 refused, 4.7% stutter |
| Fat | 4 s | 5.76, 3.38, 5.45, 4.25 | Valid, p90 657 ms, 3.3% stutter |
| Thin | 6 s | 5.65, 3.30, 5.63, 4.26 | Valid, p90 647 ms |
| Fat | 65 s | 6.30, 4.08, 4.87, 5.32 | Invalid: generator 1.2 s late, acknowledgement p99 10 s, 1,066 dropped |

Fat LTO with one code generation unit saves the workers about 4% and the other roles nothing. An idle worker is
9.0 MiB resident instead of 10.3, and 0.84 MiB private instead of 1.05. It builds in about 280 s instead of 100.

## Final runs
daf2a7a with defaults and fresh seeds. None had a violation.

| Calls | Steal | Cores | p50, p90, worst window ms | Cut-offs | Early starts | Stutter | Controller KiB a call |
|---|---|---|---|---|---|---|---|
| 4,000 | 1 s | 0.42, 0.37, 0.58, 0.37 | 637, 646, 657 | 0.36% | 2.35% | 0.05% | 73 |
| 20,000 | 9 s | 2.40, 1.43, 2.83, 1.95 | 638, 646, 655 | 0.31% | 2.36% | 0.03% | 64 |
| 40,000 | 2 s | 5.61, 3.39, 5.48, 4.49 | 639, 654, 673 | 0.34% | 2.37% | 0.02% | 69 |
| 40,000 | 14 s | 5.55, 3.27, 5.57, 4.13 | 638, 647, 658 | 0.34% | 2.36% | 0.03% | 65 |
| 40,000 | 5 s | 5.35, 3.13, 5.38, 4.00 | 638, 647, 661 | 0.35% | 2.36% | 0.05% | 65 |

All five were valid, with no call refused or dropped. From 4,000 to 40,000 calls, the CPU of a call grows by 1 to 6%
for controllers, logs and workers together, by 7 to 14% without the workers, and by 27 to 34% for controllers alone.

**100,000 calls** on 7,500 workers were invalid, with the generator 2.9 s late. Admission stopped at 51,254 calls,
refusing for the log about twice as often as for CPU. That was too late in a 6 s ramp: the roles took 28 cores,
acknowledgements took 1.8 s at the median, and 4,934 calls dropped. The run does not show whether CPU or the disk
saturated first.

On `000e36d`, one more `peak` run at 40,000 calls was valid: p90 651 ms on 4.94, 3.02, 4.96 and 4.12 cores.
`zone-loss` at that load, with 123 s of steal, was invalid: failover took 9 s at the median and 206 calls dropped.

## Repeats at 40,000 calls

| Commit | `peak`, p90 ms | `zone-loss` | 100,000 calls, all invalid |
|---|---|---|---|
| `eb6cc94`, with four times the usual CPU steal | 657, and two invalid runs at 1,100 and 3,200 | | 44,731 dropped |
| `47ed8c7` | 647, 647, 741 | Invalid, 2,990 dropped | None dropped |
| `ce0eb56` | 647, 647, and an invalid run at 1,833 | Valid, none dropped | 12,672 dropped |

The runs were on different hosts and did not alternate, so they show the spread and not the effect of a change.
