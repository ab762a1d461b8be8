# Operations that lost data

**Problem.** The fault tests kill, pause and wipe nodes, but none did what an operator does. Running the
documented tasks under load, and reading how nodes start, found two ways to lose acknowledged frames
without any node failing.

## Removing a log group

A reload sent SIGTERM to removed nodes. A replica cannot tell that from a restart, so it exited at its
30 s drain timeout, and calls last minutes.

| Option | Result |
|---|---|
| SIGTERM with the default timeout | At 20 concurrent calls: 7 of 26 dropped, and 19,596 acknowledged frames unreadable |
| Tell operators to raise the timeout and restart the group first | The earlier manual. One forgotten step gives the first row |
| No timeout for any drain | Not built: stopping a host while a peer is down would wait for the longest call |
| **SIGUSR1 for removal: the replica exits only when it has no calls** | At 30 concurrent calls, with a 2 s timeout and a rolling restart: 0 of 31 dropped, and all 126,416 frames read back |

The supervisor no longer waits for removed nodes, because it ignored SIGTERM and further reloads
meanwhile. `.ci/steps/release.sh` repeats the last row.

Still open: a removed replica that crashes is not restarted, and `kiln calls` cannot see a removed
group's calls until they are archived. Both follow from the group's absence from the cluster file.

## An unmounted archive

A running node checked the archive's marker before each operation, but a starting node created it. On a
host that booted without its mount, a replica would find no tombstones, write packs to the local disk and
delete its segments. This was found by reading and reproduced only in a unit test.

| Option | Verdict |
|---|---|
| Require the directory to exist | A mount point exists when it is unmounted |
| Require a mount point | Refuses a subdirectory of a mount |
| Keep the archive's id on each replica's disk | A replacement machine has an empty disk, and is the likeliest to lack the mount |
| **Never create the marker in a configured directory** | Chosen. It costs one `touch` for a new archive |

A wrong S3 prefix is still accepted as a new archive. That takes an edit of the cluster file, not a reboot.
