# A controller that heard no replica kept its calls for 5 s

**Found by** simulation seed 9904059 with `--stress-gateways`. A zone lost its inbound traffic, so neither the controller nor the gateway of a call could act, and the caller gave up.

**Cause.** The controller's heartbeats still reached the replicas, so they reported its calls only after `orphan_timeout_ms`.

**Fix.** A replica answers each heartbeat, without waiting for its disk, and a heartbeat counts the unanswered ones before it. From two, the writer's messages no longer
count as signs of life. The link monitor still decides, so a stall of the replicas themselves orphans nothing.

**Cost.** Eight small messages a second from each replica to each writer.

**Tests.** `calls_of_a_writer_that_hears_no_replica_are_adopted`, `stall_of_every_replica_or_disk_orphans_no_call`.
