# A restore undid revocations, erasures and resolutions

Found by an independent test of the operator's tools, by a model, for the token; the project's own documents for the
rest. A revoked administrator's token got 200 after a documented restore. Erased calls returned, and resolved actions
were parked again.

## Cause
The archive was the only record of those decisions.

## Fix
Each is also a write-once document, which log replicas, consoles and commands copy to their disks and put back. The
copies remember the ends of the change streams too. If a stream has gone back, calls and their refusals are lost, so
older parked actions need `--verified-unapplied`. Without a console, the first log group repeats erasures.

Two options were not built. Trusting a token only if its object's write time matches would lock everyone out after a
move of the archive. A list on the console's disk alone misses a revocation made while it is down.

## Cost
A small object and a file on each such host for each decision, and a few archive requests per change stream every 2 s
or more from each replica. Nothing helps if every host is lost with the archive.

## Test
`restore::` in kiln-admin, and `log_replicas_keep_a_revocation_that_only_they_have_seen`.
