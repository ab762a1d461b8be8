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

Two log groups that start for the first time with different settings are not detected.

## A check at start was not enough
Opening the default directory created it. If the archive was moved away during calls, `kiln calls list` made
a new one, and the replicas uploaded there and deleted their copies. Opening now creates nothing, and the id
is read around every operation on a directory. On S3 it is read each second and after each "not found".

## Slots
A replaced log machine that booted again shared its slot with its successor. Each kept invalidating the
other's incarnation, a fifth of calls were refused, and a pause of another replica dropped 98 of 100.

| Identity of a slot's owner | Why not, or why |
|---|---|
| The newest process | That is the machine which has just come back |
| A random id on the disk | A disk restored from before a wipe would be retired, although it only has to catch up |
| Address and host name, with a generation in the archive and on the disk (chosen) | Only another machine's claim retires a disk. Peers relay the owners, so it also works in an archive outage |

Two machines with the same address and host name are not told apart. A retired machine whose disk is emptied
takes the slot back.
