# Two packs that a check could not find

## Problem
A 40,000-call storm on separate machines reported 112,606 `frames_lost`, because two packs did not exist at
the check. It ran with `--delete-audio` on 20 shards, after another run on the same cluster. Its data is gone,
so the cause comes from the code and from small reproductions.

## Not a replica
A log names a pack only after its PUT succeeded, or conflicted and a HEAD found it. A replica deletes no pack.
It overwrites only the ids of failed uploads, which no log names, and with an empty pack, which would have
read as damaged and not as missing.

## The benchmark
The count is of all frames after a call's first missing one, so about 25 calls were hit. Two full packs hold
about 560 calls, of which one shard has 28. That suggests that one shard missed two packs which the others read.

| Way to lose a pack | Fix |
|---|---|
| The stand-in for S3 tells its servers of a new object one by one. Shard 0 lists it, another shard's server still answers 404, and that shard reported the catalog as read anyway. This fits the numbers best | A shard reports how many parts of each pack it has really read |
| Shard 0 of the previous run still waits for a slow shard, and deletes the next run's packs | A pack is deleted only if those counts add up to all its parts |
| A generator learns a call's id only after its first part is archived | The same |
| The stand-in's broadcast fails, and the client's retry gets a conflict. One server then never learns of the object | A conflict repeats the broadcast |

A pack with a damaged part now also stays, as evidence.
