# 40,000 calls on separate machines

## Setup

4-core virtual machines whose traffic passes through software tunnels. A tunnel costs about as much
CPU as the Kiln process beside it. All runs used mutual TLS and went through the gateways.

## First series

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

## What the first series missed

- **Latency.** The controllers' own p90 was under 700 ms, and the median at the caller is 28 ms above
  loopback's. The two network round trips account for 19 ms of that, and they double at p90. The
  default wait leaves 25 ms of slack and ignores the path's delay. Subtracting a measured round trip
  from the wait was untried.
- **Gateway adoption.** About 1% of 26,616 adoptions took 6 s, which is the shortest silence timeout
  among the callers. 77 dropped calls' histories were kept, and all had changed gateway.
- **The check itself.** Each shard downloads the whole ledger from one claims server. After five
  runs on one ledger that took longer than the machines could be kept. The first guess, a backlog of
  packs in the scanner, was wrong. Start each run with an empty ledger. SeaweedFS's single filer was
  also saturated by 40 checkers, hence the in-memory stand-in.

## What the tunnels cost

Before the second series, groups of six machines exchanged 172-byte UDP packets, polling every 1.5 ms.

| Cores | Packets a second, each way | Peers | Round trip p50, ms | Cores busy |
|---|---|---|---|---|
| 1 | 20,000 | 5 | 30-71 | Saturated |
| 2 | 45,000 | 5 | 6.7-7.6 | 1.1 |
| 4 | 45,000 | 5 | 4.7-5.9 | 1.1-1.4 |
| 4 | 30,000 | 5 | 4.1-4.3 | 1.0-1.2 |
| 4 | 30,000 | 1 | 4.1-4.5 | 0.6-0.7 |

The cost depends on the number of peers, so each shard now dials about two gateways a zone. A zone loss
undoes that, because adoption scatters a shard's calls over all surviving gateways.

## Second series

All at 40,000 calls. [Latency](network-latency.md) and [the check](history-checker.md) have the changes
in between.

| Commit | Workload | Result |
|---|---|---|
| `8251986` | Zone loss, twice | No data. The shards started before the cluster was ready, and then after `--start-at` |
| `8251986` | Zone loss | Invalid: one generator was late and dropped 812 packets, with 786 `frames_lost`. One call dropped. p90 855 ms outside the fault window, and 2,094 failovers over 2 s |
| `eff2b15` | Zone loss over `ingest` | Valid, no violations, none dropped, p90 655 ms. 13,608 failovers, p99 752 ms |
| `e7a8d55` | `peak`, storm, `overload` | Valid, no violations, none dropped. p90 676, 708 and 668 ms |
| `ab06c17` | Zone loss | Invalid: one generator, whose host took a quarter of its CPU, dropped 1,812 packets, with 1,799 `frames_lost`. The other 65 had no violation. None dropped, p90 680 ms, leg outage p99 1,435 ms |
| `ab06c17` | The same with that machine replaced, at `--duration-scale 0.8` to save machine time | Valid, no violations, none dropped, p90 677 ms, leg outage p99 1,100 ms |

**The slow run was caused by an optimization for one machine.** A writer kept its calls in few log
groups, for larger batches, so one connection carried 15 MB/s instead of 2. The first guess was a
saturated `tts` pool, because of 49,000 deferrals. The histories showed equal stage times on all 24
controllers, and the whole excess between commit and durability on seven of them, each with one group.
Those connections were a second behind, and their calls had moved before the fault. `eff2b15` spreads a
writer's calls again. One machine's CPU did not measurably rise.

**Still missed.** The leg outage after a zone loss is over 1 s at p99; at 1,500 calls on the same network
it was 548 ms, so the rest is presumably queueing among 26,000 adoptions. Stutter was 0.25-1.8% against
0.5%. A refusal took 76 ms at p99 against 50, since the carrier tries three gateways.

## The last full results

These are from `e7a8d55`. Gateway failover has changed since, and a SIP adoption takes a second query. The
machine time to repeat them ran out, so they are not among the published figures.

Over SIP with mutual TLS, on 4-core machines in three zones: 77 gateways, 24 controllers, 18 log
replicas, 3,000 workers on 18 machines, and 66 load generators, of which the first had 8 cores. The
archive was six `kiln-memory-store` servers, with `log.replica.part_interval_ms = 5000`. The network
was tunnelled in software.

```sh
kiln bench --cluster FILE --workload WORKLOAD --calls 40000 --transport sip --shard I/66 \
  --start-at T --delete-audio --measurements PART
```

| Workload | p50 ms | p90 ms | Worst 10 s, ms | Cut-offs | Early starts | Stutter | Other |
|---|---|---|---|---|---|---|---|
| `peak` | 650 | 676 | 692 | 0.43% | 2.8% | 1.8% | 210 million frames and 15,084 payouts checked |
| `cancellation-storm` | 650 | 708 | 726 | 0.44% | 2.9% | 0.36% | 11,900 aborts a second, dead work 1.8% |
| `overload` | 650 | 668 | 674 | 0.41% | 2.9% | 0.25% | A million refusals, p99 76 ms for three gateways |
| `zone-loss` | 653 | 677 | 689 | 0.33% | 2.2% | 0.53% | p90 1.9 s in the fault window |

`zone-loss` ran on `ab06c17` with `--duration-scale 0.8`. It moved 25,888 calls to other gateways, with
an outage of 0.57 s at p50 and 1.1 s at p99. A full-length run had 1.4 s, but was invalid: one
generator's machine dropped 1,812 packets, and its check reported 1,799 `frames_lost`. Without gateways,
over `ingest`, 13,608 calls changed controller in 752 ms at p99.

## Release 0.2.0

[Performance](../docs/performance.md#separate-machines) has the 40,000-call runs. The first storm followed `peak` on one
cluster, with `--delete-audio`. It reported 112,606 `frames_lost`, 4,338 `words_lost` and 14 payouts whose approval
was not found. The examples name two packs that did not exist at the check, so their calls could be read only up to those
packs. A repeat on a fresh
cluster without deletion had no violation. [The benchmark could delete packs that a shard had not read](bugs/missing-packs.md).

Two runs of `consent` with 4,000 SIP calls paid 98.3% and 98.7%, and reported six payouts whose amount the caller "had not
heard", and one lost frame. The network lost 10,000-17,000 agent packets a run. In the three histories that were read, the caller heard
the amount apart from a lost packet, and approved. The checker was left unchanged.
