# Archiving in packs

## Problem
Replicas release audio about every 10 s. At 40,000 calls, one object for each call and interval is 4,000 objects a second. A directory archive managed 1,402 durable small objects a second with 16 threads (4.8 cores), and 614 with two threads (0.7 cores).

## Decision
A pack holds parts of many calls, so full load is about 13 packs of 29 MB and 220 manifests a second. The manifest stays one object for each call, because put-if-absent on it is the tombstone. The price is that erasing one call rewrites every pack that it shares.

## Writing packs beside the journals
`journal_load` at 1,128 MB/s and `archive_load` at about 342 MB/s on one disk, in three alternating 4 s runs:

| Pack writer | Journal sync p90 ms | p99 ms | Worst ms | Archive cores |
|---|---|---|---|---|
| `object_store`: buffered, then one `fsync` (7dd767a) | 15.8, 13.5, 14.0 | 29, 22, 30 | 41, 30, 49 | 0.66, 1.18, 0.99 |
| Direct, 1 MiB at a time (chosen) | 4.0, 2.6, 4.8 | 7, 5, 14 | 14, 16, 97 | 0.22, 0.37, 0.42 |

The `fsync` puts the whole pack in the device's queue ahead of the journals. The second row also has two manifest threads instead of 16, which accounts for some of the CPU gain. Measured apart, buffered packs alone raised the journals' p90 from 2.6 to 17.1 ms, and manifests alone did not (1.7 ms).

## Traps
- A missing bucket or an unmounted directory answers "not found", which would read as "no tombstone". A marker object turns that into an error.
- A manifest is visible before its writer syncs the directory. A replica that finds one therefore syncs the directory itself before it drops the call.
- SeaweedFS accepted an administrator's write to a missing bucket, so the tests use an ordinary identity.

## Reusing files
A benchmark's check frees each pack within a second. `recycle_pack` lets the next pack overwrite that file,
so the archive touches few new blocks; [disk overload](disk-overload.md) shows why that matters. Its gain
was not measured alone. Retention and erasure still unlink.
