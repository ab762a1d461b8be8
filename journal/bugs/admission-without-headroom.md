# Admission left starved nodes too little CPU

**Found by** a review of the benchmarks, by a model. Admitted calls stuttered in the starved workloads, whose CPU shares had been
raised after failures. The bounds of the admission tests had been raised too.

**Cause.** The targets were tuned for capacity: 90% of an event loop, and 80% of a role's CPU time. A role was assumed to get a fifth
of busy cores whatever its loop showed. And six gateways on one core each kept the minimum limit of 64 calls, which alone filled it.

**Fix.** Gateways and controllers plan for 70%, and workers for a shorter wait, less their wait without calls. The assumed share falls
to zero as passes become late. Over three nodes of a role on one machine share three minimum limits. A gateway that was recently
half busy again lets few calls ring. The controller's and the gateway's tests have the bounds of release 0.2.0 again.

**Cost.** Fewer calls. These are single runs with the first CPU shares, `--calls 2000 --transport sip`, on a machine that other
programs kept busy. "Before" is a release build and "after" a debug build, so they overstate the cost. None dropped a call or lost a frame.

| Workload | Mean calls before, after | Stutter before, after |
|---|---|---|
| `starved-gateways`, 0.4 | 391, 234 | 0.94%, 0.09% |
| `starved-controllers`, 0.2 | 554, 207 | 2.6%, 0% |

Later runs on five cores that were set aside did not confirm the gain for controllers: 12% and 5.3% stutter, with 204 and 322 calls.
The cause is not known. There, gateways had 0.5% with 192 calls, and workers at 0.15 had 0% and a p90 of 643 ms with 555.

## With the benchmark's CPU time protected
`cpu_share` gives its targets the idle policy, so any other program on their core takes their share too. These runs had a high CPU weight instead, on a
machine with a load of 120 to 160. None dropped a call or had a violation. The controllers' runs used debug builds.

| Workload | Mean calls | p90 ms | Stutter |
|---|---|---|---|
| `starved-controllers`, two runs | 192, 192 | 649, 643 | 1.6%, 0.05% |
| The same, with the minimum limit lowered whenever a role fills a fifth of its cores | 134 | 643 | 0% |
| `starved-gateways` | 192 | 642 | 0% |

So other programs probably caused the 5 to 12%. The five examples of the first run were all in the 5 s after the offered load had tripled.
The second row was not kept: its gain is within the variation, and it would refuse calls on a small machine that other programs keep busy.
A [CPU quota](cpu-quota-ignored.md) did cause stutter, and that is fixed.

## CPU that goes after admission
Admission cannot help when the CPU goes after the calls are admitted. `busy-gateways` with 1,400 calls (seed 6102) leaves the gateways about a
quarter of the CPU that they use. The check found no lost frame, but 782 callers hung up after dead air. No fix is possible once every gateway has less CPU than
its calls' packets need, except to end some admitted calls. `known_issue_calls_survive_gateways_that_lose_most_of_their_cpu` leaves them 0.05% for 25 s.

**Test.** `late_nodes_on_a_small_share_of_a_core_keep_their_headroom`, `calls_do_not_creep_past_the_limit_when_the_utilization_dips`,
`surge_rings_only_at_a_gateway_that_has_been_quiet`, `machine_that_is_rated_too_high_is_not_filled`.
