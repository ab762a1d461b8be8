# Masking packet loss between machines

With CUBIC and 1% loss between zones, release 0.1.0 stuttered in 3.1% of turns, and in 5.5% with 10% loss between two
zones. Many calls share a connection that carries a few small segments every 4-8 ms, so a lost one often waits for
the retransmission timer. Its minimum of 200 ms outlasts the 80 ms fence and the 160 ms failure detector.

## Options

| Option | Result |
|---|---|
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of 5 ms, with `TCP_THIN_LINEAR_TIMEOUTS`, on each socket | Chosen. The three were not measured apart |
| A route's `rto_min` | Needs privileges and a step on each host. It remains the advice before Linux 6.15 |
| Another transport | Not built |

The kernel refuses a timer under two ticks, so 20 ms is tried after 5 ms.

## Results

1,000 SIP calls of `peak` for 90 s, on 25 two-core and four-core machines with CUBIC and an MTU of 1,500, at `704c0fd`.
One run each.

| Loss | Stutter | p90 ms |
|---|---|---|
| 1% between all zones | 0% | 655 |
| 10% between two zones | 1.8% | 658 |

The second row misses its goal of 0.5%. No call moved, so the link monitor did not judge those links slow: it needs a
delay throughout a second, and loss delays only some messages. That is the likely cause, and it was not traced.

At `de1b053` the second row had 3.2% stutter. A 5 Mbit/s cap gave a p90 of 992 ms, and 20% loss at one controller
dropped 57 calls. Neither was traced.
