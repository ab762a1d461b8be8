# What the log costs, in short and in long calls

## Problem
The replicas took 2.9 µs for each call's 20 ms, and wrote 42 kB a call-second to their journals. Checkpoints grew with a call's age, and
a replica's memory rose at each restart. The goals were 1.3 µs, 34 kB, and a cost that does not depend on age.

Every figure here is from four cores of a 32-core virtual machine that compilers and other tests shared, at a load average of 40 to 130.
The archive was a directory on the journals' disk, an ext4 without a journal. One run each unless stated, so CPU differences under 15% are noise.

## Result
`peak` with 2,000 native calls, both builds at the same time on the same cores, two seeds:

| | `e43f86a1` | After |
|---|---|---|
| Cores of the replicas | 0.38, 0.41 | 0.28, 0.30 |
| Journals, kB a call-second | 42, from earlier runs | 28.9, 28.9 |
| Disk writes with the archive, kB a call-second, in the last three quarters of the run | 55 | 42.5 |

**The CPU goal is missed:** that is 27% less, not 55%. The later build also paid 26% fewer payouts in that time, because its dialogue is longer.

## Each change
| Change | Its own effect |
|---|---|
| [Sequences without listings](sequence-appends.md) | Fewer requests. On a directory the CPU hardly changed, because its syncs cost more than its listings |
| [The agent's audio only to the uploader](agent-audio.md) | At 3,000 calls, disk writes of 187 and 178 MB/s fell to 153 and 156. No CPU gain was measurable |
| A sync every 8 ms instead of 4 | The journal's thread took 120 ms/s instead of 161, and the event loop 305 instead of 338. A record waits about 2 ms longer, by calculation |
| Each new archive directory synced once | A tenth fewer wake-ups of the threads that append to sequences; no measurable CPU gain |
| Parts every 4 s instead of 2 | Not measured by itself. Parts and their checkpoints were 21% of the event loop's samples |
| Full checkpoints by size | Below |

## What stands in the way
At 3,000 calls, with the first four changes, while about a third of the calls were paying out:

| Cost | ms/s | Why it remains |
|---|---|---|
| Sequence appends | 209 | A payout creates six files and four directories, each with synchronous writes that leave the virtual machine. S3 has no such cost |
| The journal's thread | 120 | About 0.3 ms for each of 375 syncs a second. Only a longer wait for every reply would lower it |
| The event loop | 305 | Sockets and their copy 23%, appending 17%, parts 21%, timers and scans 19%, waiting and waking 9% |
| Packs | 47 | One copy from cold memory, and the checksum |

At 5,000 calls the syncs alone are 0.5 µs a frame. Three replicas each copy a frame three times and checksum it, about 0.5 µs at an
estimated 1 ns a byte. So the limit on this machine is about 1.0 µs before any bookkeeping or payout, and 1.3 leaves no room for them. The syncs' share falls with more calls in a group.

Not built: a third replica that syncs lazily (about 7%, but it is the slack that hides a slow one), and runs of six frames (about 6%, but
acknowledgements renew the playout lease). The writer's own functions are about 4% of a controller's samples, so it was not changed for speed.

## Checkpoints
A full checkpoint lets older segments go, and costs as much as the call has records: 840 kB after 45 minutes.

| Schedule | Verdict |
|---|---|
| Every minute | Quadratic: 17.6 kB a call-second at minute 16 |
| Whenever a call's size has doubled | Constant cost, but one old call keeps every call's checkpoints for half its life |
| Archive the records with the parts | A takeover after a restart would need the archive |
| An interval of the calls' mean size over 300 B/s | Chosen. The journal holds about 2.5 times the live records |

That interval reaches tens of minutes, and an erased call's records must go sooner. So an erasure or a restart rewrites every call within a minute.
Erasures every two minutes would bring back half of the old cost.

`longest-calls` at 500 calls, beside a second cluster of new calls on the same cores:

| Age in minutes | Replicas, ms/s | Disk writes, kB/s | A replica's memory, MiB |
|---|---|---|---|
| 2 to 5 | 172-176 | 21,280-21,380 | 160-200 |
| 32 to 36 | 159-174 | 21,240-21,270 | 520-565 |

When all calls are as old, the interval grows faster than their age. In a mix of ages, a call of 28 minutes pays a calculated 7% for full checkpoints.

## Takeovers of long calls
Decoding and replaying 45 minutes takes a controller 3 to 5 ms, in a build without link-time optimization. The harm was in reading all of a
lost zone's calls at once. `log_benchmark --calls 1200 --groups 1 --writers 3 --initial-records 2000 --kill-zone-at-s 30`, on `tmpfs`:

| | All at once | A window of 4 MiB |
|---|---|---|
| Takeover p50, p99 | 684, 721 ms | 221, 401 ms |
| The other calls' acknowledgements, p99 | 651 ms | 93 ms |

The cost was still linear in age: 830 such calls would take a controller about 3 s. Three fifths of the bytes are superseded agent states. [A snapshot](takeover-snapshots.md) has since removed that.

## Memory after a restart
At 1,500 calls a replica had 250 MiB, and 450 to 500 for good once it had restarted.

| Guess | Result at 1,000 calls, restarted replica against its peers |
|---|---|
| The heap and the journal's buffers keep their peak | True, but purging them left 335 against 228 MiB |
| Huge pages prevent the purge | Wrong: a purge of 64 KiB ranges changed nothing |
| The 64 request threads keep allocator pages | Stopping them when idle left 292 against 245 |
| So do the eight threads that read open turns | 234 against 233, once each read has a thread of its own |
