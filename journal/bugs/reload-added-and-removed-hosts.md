# A reload did not wait for added nodes, and refused a removed host

Found by a model's reading of the code. It exited 0 before a new node had started, and `--host` failed for a host that
the file no longer had.

## Cause
The command only signalled the supervisor, and both checked `--host` against the file.

## Fix
It waits until added nodes are ready, or for a replica until it answers, since its peers may start later. A running
supervisor makes `--host` valid.

## Cost
The command takes longer.

## Test
`reload_drains_a_host_that_the_file_no_longer_has`.
