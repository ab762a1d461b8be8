# Writing the journal: direct I/O from huge pages

## Problem
40,000 calls write 3 x 376 MB/s of synced data, and a sync sits on the voice-to-voice path. On one machine the archive adds 376 MB/s to the same virtual disk.

All figures are from the `journal_load` example: six journals, a commit every 5 ms, runs of 2-4 s, ext4, on a 32-core machine that was also compiling. Lists are alternating runs in order.

## Direct against buffered, at 1,128 MB/s
| Mode | p50 ms | p90 ms | p99 ms | Cores |
|---|---|---|---|---|
| Direct | 1.5, 1.6, 1.8 | 4.7, 4.9, 5.1 | 10, 12, 10 | 0.60, 0.51, 0.53 |
| Buffered | 2.5, 2.1, 2.8 | 144, 35, 54 | 259, 88, 136 | 1.47, 1.17, 1.23 |

Direct is the default; `io_mode = "buffered"` stays for file systems where it is slow. 0.55 cores is 0.28 µs for a frame's three replicas. Most of it is the cost of each commit, not of the bytes: a tenth of the load took 0.40 cores.

## Buffer memory, at saturation
The device takes 254 scatter-gather elements a request, and a buffer of 4 KiB pages needs one for each page.

| Buffers | MB/s | 4 KiB pages, alternating |
|---|---|---|
| Every buffer in huge pages | 322, 3,998, 1,601 | 1,554, 1,718, 1,738 |
| Three pre-faulted huge buffers, backlog in 4 KiB pages (49e6644) | 1,686, 1,716, 1,795 | 1,560, 1,697, 1,757 |
| The same, with the backlog copied through a huge buffer (chosen) | 1,148, 1,132, 1,082 | 800, 588, 728 |
| The chosen design, ten minutes later | 1,938, 1,709, 2,000 | 830, 829, 900 |

The first option was the fastest until a backlog made it allocate, and then the slowest, at three cores; we attribute that to first-touch faults but did not profile it. The second fell back to the old limit as soon as it had a backlog. The chosen one is 1.4 to 2.3 times the baseline, for one more copy during a backlog only.

The right-hand column is one binary throughout: the disk itself lost half its throughput within the hour. Compare only alternating runs.

## Wrong guesses
- The first runs showed direct and buffered as identical, at 4 GB/s. A profile showed page-cache copies under `O_DIRECT`: the directory was on tmpfs.
- We expected recycled segments to beat fresh `fallocate`d ones. In one run, fresh ones did as well (p50 2.7 ms, p99 8 ms). This ext4 has no journal, so converting an extent is cheap. Recycling stays for file systems with one, where it is unmeasured.
- The first version read blobs by location on a second thread (1c692ac). Replicas keep their unarchived tail in memory, so it was removed.
- Appends first failed at the quota. Deleting a segment needs a synced checkpoint, so a full journal could never empty. The caller now checks the limit, which also leaves 512 MiB of the file system free.

## Measuring a disk

```sh
cargo build --release -p kiln-store -p kiln-archive --examples
target/release/examples/archive_load --duration-s 4 &
target/release/examples/journal_load --duration-s 4
```
