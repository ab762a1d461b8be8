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

At `de1b053` the second row had 3.2% stutter, and 20% loss at one controller dropped 57 calls.

## Leaving a lossy link

These runs use `benches/run_namespaces.sh` on eight cores, with 1,000 SIP calls. Figures cover the 50 s of the fault.
Without a network delay, 10% loss between two zones gave only 0.17% stutter. The kernel had no netem, so a small program
on a tun device added a round trip of 2 ms between zones. That reproduced the miss.

**Dropped calls.** The lossy controller's heartbeats were timely, but its log writes fell behind. The leases expired, and
a frame stopped by an expired lease did not count against the controller. Its calls stayed for 27 s, and 141 were dropped
(without the added delay). Such frames now count, and loss is detected directly: none dropped and 1.5-1.6% stutter in two
runs. The two changes were not measured apart.

**Stutter.** A trace showed 16 to 94 late heartbeats on each lossy link in 50 s, and none on the others. That is too few
for the test of results, and each stall is already audible. TCP's own counters show the loss within half a second, also
on an idle link, so no call serves as a probe. Retransmissions that the peer reports as duplicates are subtracted, because
a busy host causes those.

| 10% loss between two zones | Stutter |
|---|---|
| No avoidance | 11.5% |
| Avoidance by late audio only (`54a6eee`) | 3.8% |
| Detect loss, and move every call within a second | 1.8%, 2.0%. A move during a reply is a gap |
| Move only when the controller finds a call between turns | 0.95%. Some calls took 30 s to leave |
| Move whenever no audio plays (chosen) | 0.89%, 0.60%, and 1.6% in a run that also had one stall in the third zone |
| The same, and a late downlink waits 40 ms for a newer stamp before a rewind | 0.74%, 0.85%; 10.2% without avoidance. Within noise, so not kept |

On separate two-core machines at `193d259`, over the 67 s after warm-up, stutter was 0.64% with 10% loss between two zones
and 2.15% with 1% between all. 12 and 15 of the 15 dumped calls stuttered at one gateway, at the same instants on several
controllers, so that machine probably stalled.

In the namespaces, nearly all of the rest is in the replies that are playing when the loss starts. In a model of one connection, stalls of
over 80 ms came 0.11 times a second: 0.25 without `TCP_THIN_LINEAR_TIMEOUTS`, 0.10 with `TCP_QUICKACK` and 0.07 with BBR
(6 to 22 stalls each). So no other socket option closes the gap. Sending a lossy link's bytes on two connections might.
