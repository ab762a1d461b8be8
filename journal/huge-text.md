# The program's code in huge pages

## Problem
A simulated worker's wake-up took 57 µs for a few microseconds of work, and every role's profile was flat, with its
samples on the first instructions of many functions. The heap was [already in huge pages](heap.md). The code was not:
44 MB in 4 KiB pages, with the hot functions spread over all of it. Each process has its own page tables for that, and
in a virtual machine a miss walks two sets of them from cold caches.

## Change
The linker aligns the segments to 2 MiB, and a node asks for `MADV_HUGEPAGE` and `MADV_COLLAPSE` on its read-only
mappings. The page cache then holds the file in huge pages, once for all processes. `FilePmdMapped` in
`/proc/PID/smaps_rollup` shows it: 57 MB on Linux 7.3 with ext4. Other kernels and `tmpfs` may refuse, and nothing changes.

Two clusters of 1,300 `peak` calls ran at the same time on the same four cores of a busy machine, from one binary with and
without the request. µs for each call's 20 ms, two seeds:

| | Workers | Controllers | Log replicas | Claims server |
|---|---|---|---|---|
| 4 KiB pages | 5.12, 5.89 | 5.06, 6.01 | 3.43, 3.99 | 0.71, 0.80 |
| Huge pages | 4.68, 5.37 | 4.78, 5.65 | 3.36, 3.88 | 0.65, 0.72 |
| Gain | 9% | 6% | 2-3% | 9% |

## Cost
The whole file is resident, and counts in every node's RSS. So the benchmark's memory figures now leave out shared pages.

## Not tried
Ordering the functions by a profile, and profile-guided optimization. Both need a profile in the repository that
goes stale with each change.
