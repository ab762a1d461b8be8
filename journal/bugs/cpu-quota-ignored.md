# Admission ignored CPU quotas

**Found by** a model that ran the benchmark with nodes in a control group, while looking for the cause of stutter on starved controllers.

**Symptom.** Under a container's CPU limit, calls were admitted until the kernel throttled the nodes in most periods, and the admitted calls stuttered.

**Cause.** Admission relied on late passes to show a quota. But the cores are idle and no pass is late until the quota is exhausted,
and by then too many calls have been admitted. Two other rules also let a node exceed the CPU time that it had measured: the minimum
limit of 64 calls, and a limit that recovered by the mean although peaks recurred.

**Fix.** Nodes read their control group's quota, and plan for it as for a machine of that size. A node's own CPU time, which other
programs cannot change, may lower its limit to 16. Once reached, that limit rises only as far as the peaks of each second allow.

Debug builds, `peak` with `--duration-scale 0.7`, one run a row, on a machine with a load of 50 to 110 on 32 cores. The last two runs were invalid.

| Quota, offered calls | Code | Mean calls | Throttled periods | Stutter |
|---|---|---|---|---|
| Controllers 0.25, 1,200 | Before | 487 | 76% | 5.3% |
| | After | 87 | 7% | 1.1% |
| Gateways 0.3, 1,200 over SIP | Before | 238 | 82% | 11% |
| | After | 55 | 7% | 0% |
| All nodes 1.5, 2,000 over SIP | Before | 512 | 66% | 62% |
| | After | 221 | 11% | 0.4% |

A quota of 3 cores for 400 SIP calls, which use 1.4, refused none. An earlier such run refused 248 and stuttered without any throttling: like those in the
table, its group had the weight of one process among the compilers.

All runs used version 1 of control groups. Version 2 is tested only with files that imitate it.

**Rejected.** The lower minimum and the rule for peaks do not apply to late passes or busy cores. With few calls, those look the same
on a starved machine as on a noisy one, where they would refuse calls that fit.

**Cost.** Far fewer calls under a small quota, most of which goes to fixed costs and refusals. Workers do not read a quota of their own.
A process that is moved to another control group after its start keeps reading the first.

**Tests.** `cpu_quota_limits_the_calls_before_the_kernel_throttles_them`, `other_programs_in_a_large_quota_refuse_no_call_that_fits`,
`limit_barely_rises_while_busy_samples_recur`, `node_with_cpu_for_fewer_calls_than_the_minimum_limit_refuses_the_rest`.
