# Dead air after a gateway fails

## Problem

The goal is under 2 s at p99, and `failover_dead_air_ms` was 4.2 s. The suspect was the long wait inside
a number that had lost digits. That was the smaller part. The figure is the longest silence of the whole
exchange, and 6-9% of exchanges had one over 2 s with no fault at all.

## Changes

Virtual time: `measure_policy --workload workloads/gateway-kill.toml`, seed 101, which replaces every
call's gateway twice. The rows are cumulative, and the third also shortens the outage.

| Change | Outage | Exchanges over 2 s |
|---|---|---|
| None | 400 ms | 16.4% |
| A truncated last word and a complete number get no long wait; other waits with a gap are capped; silence before the gap counts | 400 ms | 7.0% |
| Fillers after 1.8 s, not 2.2 s, and the second at the same interval | 250 ms | 3.4% |
| Rejected (e379858): cap doubtful waits at 1.9 s in every turn | 250 ms | 1.2% |

The cap raised cut-offs in `peak` from 0.42% to 0.48% (61,000 turns), and the latency goal needed that
slack. Later changes were not measured apart: fillers after 1.6 s, a filler that is due plays at once
after a takeover, and 240 ms instead of 500 ms must follow a gap.

## Result

Real runs: 2,000 calls, duration scale 0.65, all valid and without violations. `dead_air_after_fault_ms`
is a second figure that omits silences which ended before the fault. **Both miss the goal.**

| Run | Outage p50 | p99 ms | After the fault |
|---|---|---|---|
| `sip`, 8 cores, seed 116 | 160 ms | 2,611 | 2,043 |
| `twilio`, 8 cores, seed 117 | 152 ms | 2,466 | 2,016 |
| `sip`, 4 cores, seed 120 | 244 ms | 2,976 | 2,538 |

The last run had 70 of 2,366 exchanges over 2 s:

| Cause | Exchanges |
|---|---|
| An ordinary long wait that ended before the kill | 42 |
| An ordinary wait that the kill interrupted, most of them already near or past 2 s | 14 |
| The 4 s rule: fewer than ten digits were logged, and the last in full | 7 |
| A later silence; in the histories read, her own response delay of over 5 s | 5 |
| The gap covered the end of her turn (2.05 s) | 2 |

The 4 s rule alone took 1.0% of exchanges when the outage was 360 ms, about the length of a digit. Nine
digits are always a finished number for the benchmark's callers, who leave no digit alone, but using
that would break the rule for anyone else.

## Wrong answers found on the way

Two runs on a machine that compilers had starved were invalid, and showed the first three.

- A gateway logged a stall as suppressed silence and then logged the delayed packets too. The frame
  clock jumped, and a 4 s wait ended after 2.5 s. Frames in a gap no longer count.
- A stall of over 2 s in the exact middle of a word committed the word twice.
- A gateway died with audio that it had reported as played, and her "yes" paid an offer that she had not
  heard in full. A new leg now repeats 500 ms of an unfinished reply.
- If "the line broke up" started in a pause, the rest of her sentence was acted on as a new turn.

A later starved Twilio run (generator 137 ms late) still reported three `talk_overs`, each at exactly
120 ms. In [a reproduction](late-generator.md), every such report came from the generator's timestamps.

## Reverted: ten digits across a gap

The independent check then saw a long gap join two attempts into ten digits, and the agent spoke after
the third digit of the second. A number with a gap is now never complete (`ab06c17`). In one run each of
`gateway-kill` over SIP at 300 calls, that raised dead air at p99 from 2.5 to 4.2 s. Exempting short gaps
would need their length, which is only an estimate from wall clocks.

## Reverted: a short wait after a truncated word

The history checker exempted the pause after any word that had lost a frame. Once it checked committed
words too, 3 of 10,000 simulator seeds had the agent start 1.3 s into a pause inside a number. A truncated
word now keeps its protected wait (`c94890b`). `measure_policy` on `gateway-kill` at 1,000 calls:

| Seed | Exchanges over 2 s after the fault, before / after | p99 ms, before / after |
|---|---|---|
| 201 | 7.34% / 7.80% | 4,211 / 4,248 |
| 202 | 6.76% / 6.92% | 4,211 / 4,211 |
| 203 | 6.38% / 6.79% | 4,211 / 4,268 |

## A frozen gateway under Twilio

`--faults gateways --seed 74940` had the same unanswered turn in five of five runs. They passed only because
they had 1,005 to 1,021 turns. An earlier partition had put a gap in her number, so the wait was 4.2 s.

| Interval | Seconds | Decided by |
|---|---|---|
| Her last digit to the freeze | 2.0 to 2.1 | The protected pause |
| The carrier leaves the stream | 5.8 to 6.0 | Its WebSocket heartbeat |
| The redirect and the new stream | 2.1 to 2.2 | Fits one 2 s timeout of its load balancer, which has no health check, on the frozen gateway |
| Total before Kiln has a stream | 9.85 to 10.2 | |

The rest of the wait, about 2.1 s, follows. Counting the gap toward it would have saved at most one of the
five runs, and would let the agent start just after digits that the gap hid.

Twilio's connection overrides (`#rt=`, `#rc=`) apply to webhooks, so they cannot shorten the stream's timeout. They
were not added: the load balancer already retries, and a retry would restart the 10 s after which a redirect
falls back to the transfer. Redirecting the call through Twilio's REST API could remove both waits. It needs
account credentials in the cluster and was not built.
