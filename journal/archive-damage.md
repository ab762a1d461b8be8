# Damage, erasure and search in the archive

## Problem
The search index followed change lists by their writers' clocks, and skipped a damaged one. A clock an hour
behind hid 5 of 12 parked payouts, and one flipped bit hid 3. A new index read every manifest before it
answered. Erasure verified only a pack's index before replacing it, read every pack within 15 minutes of the
call (529 s and 34,411 GETs at 15 ms each), and was undone by a replica that returned.

## Search
| Option | Why not, or why |
|---|---|
| Name lists by a hybrid logical clock | One fast clock drags the cursor past a slow write |
| One numbered stream for the cluster | Six writers would conflict on nearly every append |
| A numbered stream for each log slot (chosen) | No clock, no conflicts, and a missing list shows |

A list used to precede its manifests, so the index needed a timeout for manifests that never came. It now
follows them, and the replicas keep a call until it is listed. The lists are only an accelerator: the index
records which partitions it has listed, and forgets that when a stream is damaged or goes backwards. Parked
calls also have markers, because no time range finds them.

## Erasure
| Option | Why not, or why |
|---|---|
| Encrypt each call, and erase its key | Constant cost and final. But the history checker reads packs before their manifests exist, and released packs would still need rewriting |
| Rewrite only the packs that the manifest names | Misses the copies of a second uploader |
| Also read the index of each pack within a minute of the call (chosen) | The cost follows the call's length |

The narrow window needs three rules. Packs are named by the store's clock. A replica without news of a call
for 10 s looks for its manifest before it uploads. After each upload it reads the stream of erasures, which an
erasure appends to before it lists the packs.

A PUT that timed out can land later. Packs are put-if-absent, and the replica stores an empty pack under a
failed id. Only a replica that is killed with a write in flight escapes that, so the console repeats each
erasure once after 15 minutes, and `verify` reports what is left.

## Results
`archive_benchmark` in `kiln-admin`, with 15 ms added to each request of the in-memory S3 stand-in, on a
machine that was also compiling. One run each, with a new index for each command.

| Command | Archive | Seconds |
|---|---|---|
| `actions list`, all 1,000 parked actions | 1,000,000 calls over a year | 5.1 |
| `calls list --since 1h` | The same | 1.2 |
| `calls erase`, a call of 120 s in 60 packs of 14 MB | 28,800 packs with full indexes: 20 minutes at 40,000 calls | 6.5 |
