# Results of earlier builds

These runs are of a build shortly before `86e0724`, or of commits of its line, unless they name another. They predate the present playout, turn policy, dialogue and log,
and were not repeated. [Performance](../docs/performance.md) has the current figures.

## One machine

32 cores, which also run the load generator and the checker, and one disk with real syncs. For `sip` and `twilio` the
platform has eight of the cores. The nodes of a loopback cluster connect by Unix sockets, and simulated workers
[merge some messages](../docs/models.md#simulated-models). Each run warms up for 30 s and measures 45 s, or 30 s with a carrier.

```sh
kiln bench --workload peak --duration-scale 0.5 --calls CALLS --transport TRANSPORT
```

| Calls | Transport | p50 ms | p90 ms | Stutter | Refused | Cores: gateway | Controller | Log | Worker |
|---|---|---|---|---|---|---|---|---|---|
| 6,000 | `sip` | 506 | 651 | 0% | 0.18% | 3.8 | 1.0 | 0.7 | 0.9 |
| 6,000 | `twilio` | 503 | 650 | 0.01% | 0.11% | 3.2 | 1.1 | 0.8 | 0.9 |
| 30,000 | `ingest` | 508 | 662 | **9.6%** | 0.22% | | 6.1 | 4.0 | 5.0 |

At `c4d738e`, with `--duration-scale 0.85`, eight cores admitted 6,690 of 10,000 SIP calls at a p90 of 643 ms without stutter, and 5,640 of 7,500
Twilio calls at 662 ms with **17% stutter**.

**The table's runs, of the earlier code, miss the limits of 0.1% refused calls and 2% unpaid approvals**, with 2.4-5.7% unpaid. Every caller hangs
up when a run ends, which [parks the latest approvals](../docs/architecture.md#consent), and these runs are short.

## Other workloads at 4,000 calls

Each run is over `ingest`, on an eight-core machine that also runs the load generator.

```sh
kiln bench --workload WORKLOAD --calls 4000 --seed SEED
```

| Workload | p90 ms | Cut-offs | Other |
|---|---|---|---|
| `cancellation-storm` | 659-660 | 0.32-0.37% | **97.6**-98.8% of approvals paid |
| `overload` | 634-636 | 0.34-0.41% | **2.8% stutter** in one run |
| `kitchen` | 635-639 | 0.31-0.37% | **5.5% stutter** in one run |
| `noisy-lines` | 720-721 | 0.43-0.50% | |
| `weak-lines` | 1,059-1,069 | 0.33-0.41% | 96-97% paid, 0.2-0.3% of calls dropped. The present consent rules [pay fewer](../README.md#known-issues) |
| `slow-callers`, two runs | Mean 816-818 | 0.86-**0.99%** | Early starts 8.4-8.9% |
| `burst` | 631-633 | 0.26-0.29% | Worst 10 s 647-670 ms; 96.8-97.6% paid |
| `consent` | 635-638 | 0.28-0.41% | 98.4-99.1% paid |
| `peak` with `profiles/slow-generation.toml` | 679-691 | 0.29-0.37% | |

4,000 SIP calls and their generator saturate eight cores, so about half of those runs were invalid. The valid ones had a p90 of
640 ms in `peak`, 644 ms in `kitchen`, 726 ms in `noisy-lines` and 1,075 ms in `weak-lines`, and **up to 6.4% stutter** (`burst`).
The [turn policy](../docs/architecture.md#a-turn)'s long waits at doubtful pauses set p99.

## Faults

Each run is on eight cores, as above.

```sh
kiln bench --workload workloads/WORKLOAD.toml --calls CALLS --transport TRANSPORT
```

| Workload | Result |
|---|---|
| `node-faults`; `controller-faults` | Failover p99 354-**443** ms; 391-**451** ms, against a goal of 400 ms |
| `gateway-faults` and `zone-loss` with redundant media | No frame or call lost in six valid runs. Six had a late generator, including every Twilio `gateway-faults` |
| `gateway-pause`, `gateway-drain` | No frame lost. A drain waits up to 15 s for each caller's silence |
| `stall` | No call moves |
| `busy-gateways` | No frame or call lost; 39-51% stutter during the fault. In a later run with 1,400 calls on fewer cores, **782 callers hung up** |
| `zone-partition` | **p90 2,538-2,671 ms** [during the fault](zone-partition.md) |
| `slow-workers` | p90 638-644 ms during the fault |
| `partial-partitions` | Leg outage p99 685-784 ms |
| `survivor-restart` | No call dropped |

These are one to four runs each of development builds between `126a317` and `3b4608e`, on a few cores of a busy machine. None dropped a call.

| Workload | Calls offered | Result |
|---|---|---|
| `starved-gateways` | 2,000 | **About 230 admitted**; 0.09-0.5% stutter |
| `starved-controllers` | 2,000 | **About 210 admitted; 0%, 5.3% and 12% stutter** in three runs |
| `full-disks`; `low-disk-space`; `survivor-crash` | 500; 1,000; 1,000 | In the first, recordings lack the agent's audio while the disks are full |

When capacity falls to a quarter for 40 s, calls are [shed](../docs/overflow.md#shedding). These are single SIP runs on four shared cores, without a violation.

| Workload, calls | Continue, of those that fit | Their p90 from 10 s on | Shed | Dropped | Calls 30 s after the recovery |
|---|---|---|---|---|---|
| `disk-shortage`, 1,200 | 265 of 300 | 876 ms | 929 | **3** | 96% |
| `cpu-shortage`, 1,000 | **About 180 of 250** | **1,238 ms** | 810 | **7** | 96% |

A 10-minute archive outage at 500 calls refused and dropped none. p90 was 636 ms, but **1,726 ms in the worst 10 s** outside
the outage. With a quota that fills in five minutes, three runs dropped one call in all.

A killed controller is noticed at once. A paused, partitioned or slow one takes a timeout.

1,000 SIP calls in network namespaces (`benches/run_namespaces.sh`) with an added 2 ms round trip, during the fault, at or before `91f4c5a`:

| Network | Result |
|---|---|
| 1% loss between all zones | No stutter; **2.2%** in one run on separate machines |
| 10% loss between two zones | **0.6-1.6% stutter** |
| One zone's workers capped at 5 Mbit/s | p90 692 ms |
| 20% loss at one controller | 1.5-2.0% stutter |

The [independent check](../tests/independent/README.md) simulates power loss. Real machine faults were
[last tested](power-loss.md#real-machines) before the present storage format.
