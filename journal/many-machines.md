# 40,000 calls on separate machines

## Setup

4-core virtual machines whose traffic passes through software tunnels. A tunnel costs about as much
CPU as the Kiln process beside it. All runs used mutual TLS and went through the gateways.

## Runs

| Calls | Commit | Setup | Result |
|---|---|---|---|
| 5,000, Twilio | before `24646a7` | 6 gateways | The tunnels of zone 0, which takes 65% of calls, saturated. Invalid. It exposed a gateway that dropped unread frames at a hang-up, and a checker that used send times for arrival times |
| 5,000, SIP | the same | the same | Valid, p90 701 ms. SIP was used from here on |
| 40,000 `peak` | `24646a7` | 4 log groups, SeaweedFS | One group's replicas were 90% busy on slow hosts. Clients took the slow log for dead controllers, and 47,000 fences finished it off: 5,296 dropped calls and no refusal |
| 40,000 `peak` | `864da78` | 8 groups, 40 generators | None dropped, p90 760 ms. Invalid, with violations on 8 generators |
| 40,000 `peak` | `bc8c11b` | 76 generators, 74 gateways | Valid, no violations, p90 753 ms |
| 40,000 storm | `bc8c11b` | the same | p90 840 ms, 1.2% of calls refused, violations on one generator |
| 40,000 zone loss | `bc8c11b` | the same | Invalid; 78 dropped; `frames_lost` on 16 generators |
| 40,000 storm again, and `overload` | `bc8c11b` | the same | No report, see below |

The collapse led to four changes: a slow log group gets no new calls; a lagging replica draws no
urgent catch-up; a client stays on a live controller whose log is slow; and a gateway that gives up
on a call still delivers its frames. The next run also had twice the groups, so it does not show
their gain. From the third `peak` run on, the 17 of 247 machines with the most CPU steal were unused.

## The reported violations

- **Packets dropped by the sender.** On seven generators of the second run, `frames_lost` matched
  the interface's `tx_dropped`: 8,801 against 8,825, 2,428 against 2,433, 912 against 914 and so on.
  The gateways' UDP receive errors were 0. Halving each generator's load removed the drops in `peak`.
  In the zone loss, three generators matched in the same way, with 15,048 frames against 15,582 drops.
  Two of them were over 20 ms late, which made that run invalid.
- **Logs that end early on one generator**, in the second run and in the storm. Both times it was a
  late generator, and millions of frames were missing from its calls alone. The likely cause is that
  its check fell over 45 s behind the shard that deletes audio. That is not proven: the storm's
  repeat without deletion gave no report.
- **3,075 other frames in the zone loss.** In the two histories read, the caller hung up just as a new
  gateway adopted her call. The gap was logged, but the checker missed it because the new leg had no
  audio; it now accepts that. Two single frames outside the fault window are unexplained.

## What is still missed

- **Latency.** The controllers' own p90 was under 700 ms, and the median at the caller is 28 ms above
  loopback's. The two network round trips account for 19 ms of that, and they double at p90. The
  default wait leaves 25 ms of slack and ignores the path's delay. Subtracting a measured round trip
  from the wait is untried.
- **Gateway adoption.** About 1% of 26,616 adoptions took 6 s, which is the shortest silence timeout
  among the callers. 77 dropped calls' histories were kept, and all had changed gateway.
- **The check itself.** Each shard downloads the whole ledger from one claims server. After five
  runs on one ledger that took longer than the machines could be kept. The first guess, a backlog of
  packs in the scanner, was wrong. Start each run with an empty ledger. SeaweedFS's single filer was
  also saturated by 40 checkers, hence the in-memory stand-in.
