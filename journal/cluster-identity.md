# Cluster identity, versions and reloads

A staging cluster with production's certificates and one unedited address took production's node names by gossip.
551 of 554 calls dropped.

## What identifies a cluster

| Option | Outcome |
|---|---|
| A name in the cluster file | Copied with the file, and released files have none |
| The archive's random id alone | A node could not start in an archive outage, and gateways and workers would need credentials |
| The configured location alone | Two clusters can mount different volumes at one path, and one cluster can mount a volume at two paths |
| The location, overruled by the id where both sides could read it from a directory | Chosen |

An S3 endpoint is part of the location, since staging often has its own server with the same bucket name. That broke the
benchmark's habit of giving each host another stand-in server, which now goes through `AWS_ENDPOINT`. One case stays
open: a directory at production's path, on its very first start, has no id yet.

The check is in the `Hello`, before any gossip. A dialer that states its oldest version gets a reply with the version or
the refusal. Released clients and workers state none and see an unchanged protocol. `Connected` now follows that reply,
so a frozen peer no longer looks connected because its kernel accepted the connection.

The first test of the staging case timed out. Staging's own controller was still running under the contested name, so
gossip never dialled the seed with production's address. The test now restarts that controller.

## Reloads

Making every setting live would put a reload path in every role. Only the rating is live, because restarting controllers
in a storm is what an operator most wants to avoid. For the rest, each node records a hash of the sections and files that
it read, and `kiln cluster reload` restarts those whose hash differs. An unknown top-level key counts for every role, so
a new section cannot be forgotten.
