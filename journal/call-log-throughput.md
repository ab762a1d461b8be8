# The call log at 2 million frames a second

## Problem
40,000 calls append 2 million frames of 188 bytes a second. The goal is at most 2 µs of CPU for a
frame's three replicas.

All figures are from `crates/kiln-log/examples/log_benchmark.rs` on a 32-core virtual machine with one
virtual disk. Builds and other tests shared it (load average 9 to 29), and each figure is one 5 s window
of one run, so differences under about 10% are noise.

## Roofline
| Resource | For each frame | At full load |
|---|---|---|
| Journal writes | 3 × 210 B with run headers, records and checkpoints | 1.25 GB/s |
| Archive writes | 188 B | 0.38 GB/s |
| Copies on a replica | socket, message, journal buffer, the call's block | about 0.08 µs at an assumed 10 GB/s |
| Checksums | 3 journals and 1 pack | about 0.04 µs in all at an assumed 20 GB/s |
| Cache misses on a replica | 2 for each run of 3 frames | about 0.1 µs at an assumed 150 ns |

That estimates a floor of about 0.6 µs for three replicas, before system calls and wake-ups. The disk
is the tighter limit.

## Frames stay in memory
The starting design indexed frames on disk and read them back for archiving, takeover and catch-up.
That needs an index entry for each run, about 0.4 GB/s of reads from a disk that is already the limit,
and asynchronous reads in the state machine. Instead a replica keeps the last few seconds of each call
in memory, and the journal is read only at start. The cost is that an archive outage fills memory as
well as disk, both bounded by the disk quota. The indexed design was not built or measured.

## CPU
20,000 calls, one group, six writers. Replica, journal and archive threads are all counted.

| Step | µs a frame, replicas | µs a frame, writers | Record commit p50 |
|---|---|---|---|
| First version: frames linger 40 ms | 2.59 | 1.23 | 5.7 ms |
| Reuse frame blocks | 2.21 | 1.22 | 8.3 ms |
| Flush records at most every 4 ms (two runs) | 2.26, 2.14 | 1.15, 0.95 | 6.5, 5.8 ms |
| From there: prefetch calls in groups of 32 (commit 26b385e, removed) | 2.06 | 1.00 | 6.0 ms |
| With prefetch: huge pages for the heap (not adopted: it needs an environment variable) | 1.88 | 0.93 | 5.3 ms |
| With prefetch: linger 60 ms | 1.76 | 0.85 | 5.2 ms |
| Without prefetch: linger 80 ms (disk busy) | 1.47 | 0.76 | 24.6 ms |
| Defaults: linger 60 ms, parts every 5 s | 1.51 | 0.76 | 4.5 ms |

The profile is led by cache and TLB misses, one set for each run, so longer runs gain the most. The
linger is limited by the client's failover timeout: what it adds to every acknowledgement is no longer
available for disk stalls. Pacing the flushes gained less than expected, mostly in the writer.

With the defaults at 40,000 calls and a load average of 26, the figure was 2.1 to 2.5 µs: a miss.

## The disk
With parts every 10 s and checkpoints every 20 s, the journals grew to 25 GB. Two runs held 1.6 GB/s
for 20 to 25 s and then fell to 0.5 to 1 GB/s, with acknowledgements seconds late. Six plain writers
with direct I/O show the same: new blocks fell from 1.2 to 0.4 GB/s after about 36 GB, while overwriting
6 GB held 0.9 to 1.2 GB/s for 46 GB. The host probably caches writes up to a limit.

So the footprint matters. Parts every 5 s and checkpoints every 10 s keep the journals flat at 13.8 GB,
2.3 GB for each replica, for about 2% more journal bytes in this benchmark. Real calls have larger records:
checkpoints were 10% of the journal in a 160 s `kiln bench` run, recoveries included, and the share
grows with the age of the calls. The archive still adds new blocks, and the same fall came after 55 s.

## Losing a zone
| Calls | Takeovers | Takeover p99 | With 3 s of audio for 40% of them, partly from the archive |
|---|---|---|---|
| 20,000 | 6,667 | 99 ms | 222 ms |
| 40,000 (two runs) | 13,333 | 274, 459 ms | 463, 668 ms |
| 40,000 with the disk already overloaded (three runs) | 13,333 | 492 ms in one; timeouts after 5 s in two | |

At 20,000 calls the restarted replica replayed its journal and recovered every call within 15 s. Frame
acknowledgements had a p99.9 of 76 ms before the fault and 82 to 118 ms meanwhile. At 40,000 calls
recovery coincided with the disk's fall, and acknowledgements took seconds.

## Losing one replica
`workloads/log-faults.toml` without its two controller faults, 1,000 calls, `--duration-scale 0.5`,
seeds 101 to 103. The p99.9 acknowledgement time outside and inside the fault windows was 86 and 114,
100 and 139, and 88 and 149 ms. The third run misses the goal of at most 50 ms more. All replicas share
one disk here, so one replica's recovery also delays the others' syncs; that was not isolated.

Seed 103 was repeated with one cluster on disk and one on tmpfs at the same time:

| Machine | Disk, ms | tmpfs, ms |
|---|---|---|
| Compiling (8c266ca) | 155 and 282 | 290 and 172 |
| Idle (e94cb77) | 82.4 and 84.4 | 82.5 and 82.9 |
| Idle, without the rollback | 82.4 and 83.8 | 82.5 and 82.8 |

So a fault itself costs about 2 ms. On a busy machine the difference has either sign: it measures which
period the host's worst stalls fell in, and the fault windows cover most of the run. The original code was
not rerun on the idle machine.

## Second round
The whole system at 20,000 calls took 2.57 µs a frame in the replicas, and 220 journal bytes for each replica.

| Change | Effect |
|---|---|
| Incremental checkpoints (see [disk overload](disk-overload.md)) | Checkpoints fall from 17-26 bytes a frame to 3.4, or 7 with parts every 2 s |
| Delta-encoded headers, and a run sent at its fourth frame instead of every 60 ms | 200 bytes a frame fall to 176, records included. The first frame waits 60 ms either way |
| Those, with prefetching and a faster CRC (e94cb77) | 2.35 µs at 20,000 calls, on a contended host |
| Huge pages and mimalloc (see [heap](heap.md)), Unix sockets (6ade9e9) | 1.65-1.84 µs at 40,000 |
| Frames stay encoded in memory, reads every 3 ms, parts every 2 s, which costs CPU (309a8ee) | 1.62-1.64 µs |
| Reads every 4 ms, fewer scans and allocations (8251986) | 1.52 and 1.58 µs; 2.05 on a contended host |

These are one to three runs each on different hosts, not alternating runs, and the changes in one row were
not measured apart. The remaining profile is flat: syncs and their wake-ups are about 30%, cache misses on
appending 13%, copies 12% and scans 6% (8,000 calls, before the last row).

The writer encodes a run while its call is in the cache, skips the third reply, and no longer recounts all
votes at each status. In `log_benchmark` it fell from 0.76 µs to 0.64-0.67 µs, on different machines. That
includes the benchmark's own loop and the sends; the aim was half.

**Group affinity failed on a network.** Keeping a writer's calls in one group (7e4d91a) saves messages. On
separate machines it put 15 MB/s on single connections, which fell 1 to 5 s behind, so eff2b15 removed it.
Its gain on one machine was never measured alone.

Not built: keeping received batches as shared buffers, because an open turn would pin whole batches.
`O_DSYNC` cost the same CPU as a write and `fdatasync` (133 and 126 µs for 256 KiB).
