# A disk that cannot keep up

## Problem
40,000 calls on one disk collapsed in 20 s and dropped 58,048 calls. New calls should be refused instead.

## Small scale
A preloaded library put all direct writes through one queue of 60 MB/s, 70% of what `peak` needs at 2,000
calls (`--duration-scale 0.45`, with quota, segments and in-flight limit at about a tenth). One run each,
on a machine that was also compiling. Client failover fixes landed between the rows too.

| Step | Admitted | Dropped | Resumes | Checkpoint bytes a frame | Uploads of a frame |
|---|---|---|---|---|---|
| Start (8cbd601) | 1,858 | 821 | 11,601 | 26 | 1.11 |
| Limit admission from 40 ms, 16 MiB batches, oldest parts first | 1,675 | 399 | 8,040 | 20 | 1.04 |
| Defer parts while syncs are slow | 1,727 | 1,469 | 304 | 52 | 1.52 |
| Incremental checkpoints, no uploads for a busy peer | 1,593 | 0 | 0 | 3.4 | 0.78 |

Deferral alone made it worse. A checkpoint repeated every frame that had arrived during its upload, and
peers took a late part for a failure and uploaded it too. Admitted calls were still slow in the last row
(p90 1.7 s), because the archive's load follows admission by seconds and admission overshoots.

## Checkpoints
Rewriting all of a call's records every 10 s cost more the older the call was, and kept 10 s of segments.
A checkpoint now holds only the records up to the end of the archived part, in a second journal. That is
a past state of the log, so a replay applies the checkpoints and then the remaining entries. Journals at
40,000 calls fell from 13.8 GB to 3.2 GB after the ramp and 6.5 GB after a minute, with parts every 2 s.
That is about 50 kB of each replica's disk for a call. It was recorded in `37cd878`, and not repeated since.

## The virtual disk
Six writers of 1 MiB with `fdatasync`, on an idle machine:

| Writes | MB/s |
|---|---|
| The first 7.5 GB of new blocks | 3,100-3,300 |
| Overwriting them | 3,700-4,400 |
| The same, beside 40 deletions a second or 335 MB/s of reads | 3,800-4,700 |
| New blocks beyond about 13 GB in all | 520-620 |
| Overwriting the first 7.5 GB afterwards | 670-1,170 |

That looks like the host's limit on dirty pages. We had suspected discards, wrongly. On such a disk a
deferral sustains itself: at 40,000 calls one slow sync started it, and the journals grew to 19-28 GB.
Journals over 512 MiB therefore defer only after 3 s of slow syncs.

## Full scale
40,000 calls on one machine, `--duration-scale 0.5`, one run each. No run had a violation. The cells are
dropped calls; most runs were invalid because the generator was late, and the second host was contended.

| Fault | Deferral after one slow sync (8251986) | None over 512 MiB (856a865) |
|---|---|---|
| A zone's replicas restart after 5 s | 131 | 33,429 |
| `zone-loss` | 13,534 | 30,170 |
| 100 ms added to every sync for 15 s | 30,680 | 37,237 |
| Writes limited to 1,000 MB/s | not run | 26,141 |

The last column showed another amplifier: after a takeover or a catch-up, checkpoints fell back to
repeating frames, at up to 52 bytes a frame. They now wait for the next part. That change, the deferral
after 3 s and 32 MiB batches (16517e2) have not been run at full scale, so the goal is not shown there.

## With the agent's audio
The device of these virtual machines wrote 3.7 GB/s over used blocks and 2.4 GB/s to new ones, and read 5.0 GB/s, on one idle host.
A small durable object costs 7 writes and 2 flushes, and twice that with a new directory. 40,000 calls need 2.0 GB/s of
writes, 0.5 GB/s of the checker's reads and about 10,000 small writes a second, which is about all of it. Another
host saturated at 2.0 GB/s in all, with 28,000 calls.

| 40,000 calls on 32 cores | Commit | Result |
|---|---|---|
| All on tmpfs, 80 s | ee24483 | Valid, p90 650 ms, none dropped, 1,926 refused, log 4.5 cores |
| On the disk, two runs | ee24483 | Admission stopped at 33,000-35,000. After about 45 and 70 s the disk fell to 0.5 GB/s; 22,210 and 270 dropped |
| On the disk | 3477ab3 | Reached the full rate, fell after about 40 s and timed out |
| Only the journals on the disk | 3477ab3 | Fell after about 30 s; 44,693 dropped, and 3 violations whose kind was not recorded |

So the disk is the limit, and the goal is missed on it. What starts the fall is unknown: plain writers overwrote 7 GB at
1.9 GB/s for 70 s on an 8-core machine. Once uploads lag, the journals take new blocks, which keeps the disk slow.

| Change | Effect |
|---|---|
| One-byte headers for agent frames, and no frame in most checkpoints | 272 to 265 journal bytes a frame |
| LZ4 over the checkpoints of many calls | About 8 to 3 bytes a frame, in outage runs of different lengths. Real transcripts may compress less |
| Recent frames stay in their messages (0f53eb4), with the first change | 1.08 to 1.01 log cores at 9,000 calls, without link-time optimization. Memory rose by 22%, and the pack threads' time doubled |
| A pack reuses the spare closest to its size | Discards fell from about 9 to 4 MB/s at 9,000 calls |
| No sync for a deleted segment, one less for a sequence entry | Not measured alone |
| Packs through the page cache, to save the checker's reads | Rejected: a new page costs 4.7 ms of CPU a MB |
| Agent audio on fewer replicas | Rejected unbuilt: at most 13% of the bytes, and one lost disk would lose audio |

**Deferral, again.** It was deleted first, because deferred frames must be read back. That was wrong for a disk of fixed
bandwidth. At 6,000 calls, writes were capped 17% below the need for the last 70-80 s:

| Rule | Worst 10 s p90 ms | Longest acknowledgement, s | Dropped | Journals, GB |
|---|---|---|---|---|
| No deferral | 7,446 | 8.7 | 3 | 1.6 |
| After 1.5 s of slow syncs, upload only while the journal is current (chosen) | 1,374 | 1.5 | 0 | 15 |

S3 is never deferred, since it does not use the disk. This rule has not run at 40,000 calls.
