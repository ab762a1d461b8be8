# Power loss

## Problem

A killed process keeps its unsynced writes, so no mix of the independent check could detect a missing
sync. Power loss had not been tested since the storage format changed.

## Method

The first plan was ext4's shutdown ioctl with `NOLOGFLUSH` on a loop-mounted image. A probe wrote
100 blocks of each kind without a sync, issued the ioctl and remounted:

| Unsynced write | Blocks that survived |
|---|---|
| Buffered | 0 |
| `O_DIRECT` into preallocated blocks | 0 |
| `O_DIRECT` over written blocks, as in a recycled segment | 100 |

That misses the journal's steady state. So `--faults power` puts a FUSE write cache (`mfusepy`) under
each loop device, and only a cache flush writes to the image. The ioctl then adds nothing and is not used.

Each replica, the archive and the claims server has its own ext4 image. In a power loss:

1. The disks stop completing syncs, one after another, over at most 300 ms. The nodes keep running.
2. The nodes get SIGKILL.
3. Each disk keeps 0, 50 or 90% of its unflushed 4 KiB blocks, chosen at random, and is remounted.
4. The nodes restart after 0.1 to 4 s.

The targets are a zone, every replica, the claims server, and everything with the archive. The mix also
kills single replicas. Segments are 1 MiB, so that they are recycled during a run.

It does not cover other file systems, a torn 4 KiB block, a disk that ignores flushes,
`io_mode = "buffered"`, S3, erasure, or a power loss during the first start. On ext4 a journal commit
makes all earlier directory changes durable, so a missing directory sync can pass. The code relies on
that twice: the claims server does not sync its new directory's parent, and a manifest's writer does not
sync `calls/` if another process has just created the partition directory.

## Planted bugs

Each ran once, with 36 callers for 120 to 180 s.

| Bug | Seed | Result |
|---|---|---|
| No sync after a journal write | 656196 | 49 `frames_lost`, 8 `wrong_replies`, 5 `actions_uncommitted` and others |
| A replica votes before its sync | 601392 | 32 `frames_lost` and others |
| No sync of archive objects or packs | 497468 | 6 `frames_lost`, 94 `recovery` and others |
| No sync of packs or their directories | 479680 | 141 `frames_lost` and others |
| No sync of the packs' directories | 33662 | 28 `frames_lost` and others |
| No sync of the other archive objects | 70574 | 122 `recovery`: `archive-id` was invalid |
| No sync of the claims ledger | 748084 | 91 `actions_missing`, 39 `wrong_replies` |
| No directory sync after a segment's creation | 368456 | **Missed** |

## Runs

Runs lasted 180 s, except the first (120 s). Two ran at a time on three cores, the last three beside builds.

| Code | Seed | Options | Faults | Calls | Dropped | Result |
|---|---|---|---|---|---|---|
| `f2cf3a4` | 938970 | | 22 | 61 | 0 | Passed |
| | 629231 | `--tls` | 32 | 93 | 25 | Passed |
| | 756609 | `--log-groups 2 --overload` | 25 | 120 | 39 | Passed |
| | 826225 | `--background-calls 300` | 28 | 93 | 18 | Passed |
| | 35446 | `--callers 60` | 31 | 107 | 2 | Passed |
| `ea284d7` | 143992 | `--background-calls 300` | 31 | 99 | 22 | Passed |
| | 216323 | `--callers 60` | 34 | 159 | 57 | **Failed** `coverage`: no payout over SIP |
| | 213579 | `--callers 60` | 30 | 125 | 20 | Passed |
| With the fix below | 216323 | `--callers 60` | 26 | 153 | 75 | **Failed** the same way |
| | 991877 | | 28 | 63 | 4 | Passed |

No run broke a safety key. The last nine had 210 power losses, 54 of them total, 1,012 calls,
3.0 million caller frames and 298 payouts. The check excuses calls that are dropped near an outage,
which is most of the time in this mix, so it says little about progress.

## Findings

**SIP calls resume about 5 s after the whole cluster restarts.** No client resumes them, and a restarted
replica waits `orphan_timeout_ms` before it reports them. If another outage begins first, the carrier's
18 s media timeout usually ends them. That accounts for two of the three mass drops of seed 216323.
It is not fixed, and the mix was not changed to avoid it.

**A restarted replica refused adoptions for 5 s.** In the third drop, one replica restarted during that
wait, and none of 20 calls was adopted in the 2 s before the next outage. The replica counted each replayed
call as having an active writer. It now refuses only if it has heard the writer.
`restarted_replica_does_not_block_an_adoption` fails without the fix.

## Mistakes in the check

Each of these aborted a run before it had a history, and the same seed then ran again.

- The configuration file was not written (938970).
- Unmounting the disks in sequence deadlocked: a replica blocked on its own disk kept the archive busy (938970).
- An unfinished edit of the clients raised a `NameError` (497468, 601392, 748084).
- libfuse reported `ECONNABORTED` at an unmount (35446). That is now ignored once the power is cut.

## Real machines

These runs predate the present storage format. On three machines with 1,500 calls,
power loss on one and on all of them, a one-way partition, clocks 14 minutes apart and a replaced
machine caused no violation. 42 callers were dropped, all during the total loss of power.
