# Riding out an archive outage

## Problem
Unarchived frames stayed in memory. At 2,000 calls a replica grew from 150 MB to 2 GB in 90 s without the
archive, and the default quota of 6 GiB would have lasted 35 s at 40,000 calls. A slow archive also refused
calls: delaying 5% of S3 requests by 3.2 s refused 8-28% of them with the journals 1% full.

## Options
Only the last was built. The others were rejected by calculation.

| Option | Disk | Why not, or why |
|---|---|---|
| Swap old frames to a spill file | 2 × | Doubles the writes of a disk that is already the limit at full load |
| Durable local packs that replace the journal | 1 × | Also doubles the writes, and adds a third journal to the recovery rules |
| Drain by parsing whole segments | 1 × | No index, but a peer that recovers one call would need a scan of the whole backlog |
| Keep each run's extent, and read the journal back (chosen) | 1 × | About 5 bytes of memory for 700 of audio, and no extra writes |

A run is applied before its blob has a location, so extents use a logical address. A closed call's records
are not in the journal in a readable form, and are appended to it once more. The
checksum of an evicted block is computed from memory, because a blob's own covers other calls' runs.

Three things had to change with it:
- After an outage every part is overdue, so all three replicas would upload everything. A replica now says
  that it is uploading a backlog, and its peers leave it its share.
- Periodic work visited every call, and an outage closes 200 calls a second in a full group. All but the
  oldest evicted calls are now dormant.
- The rule that a slow archive refuses calls is gone. Admission follows the journal's growth instead.

## Results
`workloads/archive-outage.toml`, shortened, with journals on a memory file system and a machine that was also
compiling. One run each. No call was dropped and no promise was broken.

| Run | Largest journal | Peak memory of a replica | Refused |
|---|---|---|---|
| 200 calls, 240 s, before agent audio was logged | 685 MB | 108 MB in the outage, 132 MB in the drain | 0 |
| 300 calls, 250 s, with one replica restarted and another emptied and then restarted | 2,261 MB | 1,013 MB | 1,167 |
| The same, with copies from peers kept encoded | 1,205 MB | 225 MB | 1,158 |

The second row was a wrong guess that copies from peers are rare enough to append twice. They doubled the
recovered replica's journal, and its next replay held them all in memory. Nearly all refusals in the last two
rows came from the admission limit of the claims system, and none from the log.

The full run, 2,000 calls for 10 minutes on eight cores with the generator, dropped no call but missed its
other goals. A replica reached 489 MB in the outage and 587 MB in the drain, p90 was 703 ms outside the outage,
and 8,868 calls were refused, 1,564 of them by the log. Memory grew by 0.5 MB a second, twice the estimate for
the extents. A closed call's list of extents is therefore now evicted too. That change has not been measured.

## Limits
A restart replays the whole backlog before it serves: 2 s for 800 MB.
Reading a backlog from a cold disk has not been timed. [Its memory](bugs/replay-memory.md) was reduced later.

## The drain and the remaining growth
A later full run refused 3.4% of calls, reached 792 MB and stuttered in its drain. These runs had eight cores, one run a row.

**Reading.** Each replica loaded its whole journal into the page cache and made one `pread` for each run. New
cache pages are slow in a virtual machine. The journal is now read once, directly, in spans of about 2 s of all
calls, and evicted blocks are not merged across spans. That made the rule which slowed a busy replica's drain unnecessary.

| 2,000 calls, 100 s outage | Read threads, cores | Acknowledgement p99 ms | Replica, MB |
|---|---|---|---|
| Page cache (54a6eee) | 1.25 | 128 | 331 |
| Direct (acf0e94) | 0.05, at half the rate | 84 | 602 |
| Late calls no longer delay the next span, and one mapping for each load | 0.17 | 84 | 611 |
| Messages freed during a drain (2e19b2f), 220 s outage | 0.10 | 85 | 452 |

The mapping was a wrong guess that the allocator held the extra 300 MB, and was removed. The memory was live: each
uploaded part reset the timer that copies frames out of shared messages, so open turns kept every message.

**Growth.** A count of live bytes showed 1,301 open logs for 1,000 callers: a call whose payout waits for the archive
stays open, with about 60 kB in memory. Such calls are now evicted after 15 s without an entry.

| 10-minute outage, one journal on tmpfs | MB at 240 s | At 640 s | In the drain | p90 ms | Refused |
|---|---|---|---|---|---|
| 1,000 calls, before | 222 | 301 | 388 | 634 | 76 for claims, 763 by the log on a nearly full disk |
| 800 calls, after (885fb75) | 188 | 195 | 260 | 636 | 56 for claims |

Neither dropped a call or stuttered. The claims refusals came when the waiting payouts went out together, and admission
has changed since. A closed call still costs about 1 kB. The full 2,000 calls did not fit these machines' disks.

Sealing the active segments every minute also grew an idle journal without end. A seal now waits until no older segment is live.
