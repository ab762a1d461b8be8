# A removed group's replica was not restarted after a crash

Found by the project's own journal. Its calls stayed in its journal until the operator put the group back.

## Cause
A node starts from the cluster file, which no longer had it.

## Fix
The supervisor saves the last file that had the replica, and restarts it from that, already draining, until it exits
cleanly. Listings still only warn of that group's calls until they are archived.

## Cost
None measured.

## Test
`removed_log_replica_that_crashes_is_restarted_until_it_has_drained`.
