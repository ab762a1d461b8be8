# Recognizing the archive

## Problem
A mistyped S3 prefix was initialized as a new archive by whichever process used it first. Manifests are
tombstones, so an old disk could then revive a closed call, and the console showed no calls without an error.

## Options
| Option | Why not, or why |
|---|---|
| The operator creates the marker, as for a directory | An extra step at the first start, and another cluster's archive passes too |
| Each replica remembers a random id | A replacement with an empty disk would still initialize the wrong prefix |
| The same, and an empty replica takes the id from a peer (chosen) | Only two replicas that both lack an id initialize an archive, and at most one loses its disk at a time |

Readers never write the marker, and a "not found" is believed only after the marker is read again.
Two log groups that start for the first time with different settings are not detected.
