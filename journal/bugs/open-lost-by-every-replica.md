# A controller refused calls for ever after the log lost power

**Found by** simulation seed 9921314 with `--stress-gateways`. A controller was still not ready 120 s after the last fault.

**Cause.** It had opened two calls just as all three replicas lost power, and their gateway failed too, so nothing released them. Only a call's initial incarnations
create it, so every retransmission was rejected. The rejections marked all replicas as lagging, which stops admission. The log's random-fault test hid this, because it released such calls itself.

**Fix.** A writer gives up an open that is not durable once every slot has a new incarnation. Nothing of it was confirmed, and its client opens again. The test no longer releases them.

**Cost.** An open that a replica had synced after all becomes an orphan without frames.

**Test.** `opens_that_every_replica_has_lost_are_given_up`.
