# The independent check of pools, deferred payouts and reports

A model that had not written Kiln deployed it from the manual, listed these promises, and wrote `run_check.py --pool` before it read the code under test.

## Deploying from the manual
On `c29eb465`, the one-machine recipe, a cluster with TLS and S3, and the example autoscaler worked as written. Three hosts were replaced under 30 calls, and the
autoscaler went from 3 to 9 hosts and back under 130, with no call refused or dropped. The manual did not say that `kiln cluster down` waits silently (107 s here),
or how to try the production file without a bucket, a claims system or speech models. The rewritten manual says both, and its steps worked again.

## Promises
Every run also applies the checks of the [first independent check](independent-check.md), with no exemption for outages.

| Promise | Check |
|---|---|
| A payout needs her approval of the amount that she heard, and a deferred one her further yes | `check_payouts_approved`, `check_operator_payouts` |
| A claim is paid at most once, also with two calls at once | `check_actions_unique` |
| An action runs, is withdrawn or is parked | `check_other_actions_finished` |
| A confirmed cancellation holds | `check_cancellations_hold` |
| A later call from her number, or on her policy, stops the executor | `check_later_calls_stop_executor` |
| Otherwise the executor pays. If it parks the payout, she is notified | `check_deferred_payouts_sent` |
| Each report, claim and note is stored once, without an operator | `check_reports_filed_once`, `check_deferrable_actions_stored` |
| 99% of reports are filed within 60 s of the recovery | `check_reports_filed_in_time` |
| A repeated request has the same bytes | `check_repetitions_identical` |
| `claims.max_in_flight` holds, also in a partition | `check_concurrency_limit` |
| No call is dropped, and every call reads back whole | `dropped`, `frames_lost`, `words_lost`, `recovery`, `kiln archive verify` |
| No join, leave, or outage of the archive or the claims system refuses a call | `check_calls_admitted` |
| A new host is published within 10 s, and a stopped one no longer | `check_joins`, `check_stopped_hosts_unpublished` |
| SIGTERM ends with status 0, and no running node restarts | `check_exits`, `check_nodes_keep_running` |
| A wrong key, another cluster, other settings or a used name is refused before any node starts | `check_refusals` |

## Method
Each host is a `kiln cluster run` in its own network namespace, so a crashed machine is silent and a partition drops packets. The archive is `kiln-memory-store`, whose requests or only
responses are dropped. A proxy records every request to the claims system, and makes it fail, hang, slow down or lose responses. SIP and ingest callers follow `/gateways`.
After a deferred payout, a caller cancels, approves again, hangs up at once or uses another telephone, from 10 s before to 8 s after the archive's return.
`action_deferral_ms` is 30 s, so that the executor gets reports within a run.

The four scenarios last 210 s each, and together take about 10 minutes on four cores. They need root and are too long for CI, which runs only `test_pool_checker.py`:
it plants a violation of each new check in a synthetic record.

Not covered: Twilio, `discovery`, a host that never returns, more than 7 hosts or 46 calls, and outages of hours.

## Findings
None paid wrongly or lost an acknowledged frame.

| Finding | Result |
|---|---|
| [A host that returned without its disk](bugs/emptied-host-left-its-slots.md) left its groups on two replicas, and the next failure dropped their calls. Within 5 s it was refused for its name | Fixed |
| [One loss was filed as two reports](bugs/loss-reported-twice.md) | Fixed |
| With a zone cut off, the slowest report took 44 to 52 s. The first guess was [the lease](bugs/executor-lease-outlasted-its-holder.md), but a run with the shorter lease still took 50 s. Each request waited 2 s for every silent controller before it in the list | Both fixed. Trying hosts that are up first took one seed from 32 s to 8 s, in one run each |
| Reports can still take 50 s in a partition: a probe that the claims system left unanswered just before its recovery holds the executor for 30 s | Within the promise |
| [A gateway's earlier failure parks a deferred payout](bugs/failed-gateway-parks-a-later-deferral.md) that the caller was promised | Open, with a test |
| A zone was cut off 0.3 s before the end of the agent's goodbye. The caller heard all of it, but the log has the call as lost | Open, without a test; see the last repeat |
| A replica whose group has retired is restarted for a moment, until its supervisor has read the table too | Harmless. The check ignores a replica that runs for under 2 s |

Four mistakes were the check's own. Its caller answered the question for a security code with her policy number, and answered a repeated offer with a "yes" that it counted as a courtesy.
It also expected a refusal to name a key instead of its section. And until the last repeat, every partition also cut the archive off, because `nft` merged two comparisons of ports.

## The last repeat
On the product code of `8ca25d32`, in 9 minutes, with seeds from 779433. No payout was wrong or repeated.

| Scenario | Calls | Result |
|---|---|---|
| `membership` | 65 | Passed. The slowest join took 2.4 s |
| `handover` | 62 | Passed |
| `reports` | 135 | Passed. 84 reports, the slowest 38 s after the recovery |
| `executor` | 138 | **Failed** on 3 calls, with 57 deferred payouts in the run |

One call was the known deferral after a gateway's failure. In the other two, the gateway's host was cut off or killed just as the agent hung up, after its whole goodbye, so the log has
them as lost. That race had been seen before, but not its consequence: a payout that the caller was promised is parked, and she is notified.
