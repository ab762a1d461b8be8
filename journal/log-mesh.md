# The mesh between controllers and log groups

## Problem
At [full size](full-size.md), a controller with 1,330 calls handled 69 packets a millisecond, and a replica took 0.41 cores for 5,000 calls, against 0.15 on loopback.
Each of 30 controllers spread its calls over all 8 groups. By count, that was 9,000 of a controller's 20,000 messages a second, and nearly all of a replica's.
Workers were 4,700 and gateways about 6,000.

## Options
| Option | Verdict |
|---|---|
| One group for each writer | [Failed earlier](call-log-throughput.md#second-round), at 15 MB/s on a connection. It also cannot balance 30 writers over 8 groups |
| Two groups by rendezvous hashing, without feedback | The groups' loads would differ by about a third (counted) |
| The less loaded of two, and any other that has a sixth fewer calls | Chosen. Replicas add their call count to the answer to a heartbeat. In a model of 30 writers and 8 groups, a writer uses at most three, and no group has 10% over the mean |
| Longer waits for batches without an urgent record | Chosen only for a writer that uses many groups, as one does after takeovers: up to 24 ms instead of 8 |
| Slower heartbeats to unused groups | Not built. Those replicas choose the adopters of orphans by them |

## Result
900 native calls in network namespaces with TCP and mutual TLS, 12 controllers and 6 groups, on four cores of a busy machine. One run each. The first saturated
the cores and had a late generator, which makes batches larger, so it understates its own packets.

| | All groups (`9dcffd4f`) | Two groups |
|---|---|---|
| Packets a millisecond: controller, replica | 5.6, 3.2 | 3.5, 1.6 |
| Cores of all controllers, all replicas | 1.23, 1.49 | 1.02, 1.29 |

## Acknowledgements
At full size, frames were reported as acknowledged after 150 ms at p50 and 200 or 300 ms at p90. Those are the upper bounds of histogram buckets, so p50 was
between 100 and 150 ms. On loopback they take 50 and 80 ms, and all of that is by design:

| Wait | Mean, ms | Longest, ms |
|---|---|---|
| The client's batch; with many clients | 2; 10 | 4; 20 |
| The run of four frames | 30 | 60 |
| The writer's batch and two of its polls | 6 | 14 |
| The replica's read interval and sync | 5 | 10 |
| The batch of acknowledgements; with many clients | 4; 10 | 8; 20 |

So the design explains 47 to 61 ms of the mean. The rest of the full-size figure was not traced.
