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
A restart replays the whole backlog before it serves: 2 s for 800 MB. All records are in memory until the first
eviction after it. Reading a backlog from a cold disk has not been timed.
