# A failover inherited the backoff of a drain

**Found by** the simulator: seed 7700007 of 0.2.0.

**Cause.** Rejected re-INVITEs in a drain had raised the interval between invitations to 4 s. When the gateway exited, two more rejections left the caller in silence for 8 s.

**Fix.** The backoff starts again when the owner fails.

**Test.** `rejected_handovers_of_a_drain_do_not_delay_the_failover` in `kiln-sim`.

## The other failing seeds of 0.2.0

These readings are from their traces.

| Seed | What happened |
|---|---|
| 7700412 | A returning owner took its new rank at a line loss, so another owner's late frames were [positioned there](old-audio-appended-in-line.md) |
| 7702476 | A draining gateway ended a copy while it fed the log, and one frame that reached it afterwards was lost |
| 7700832 | Repeated gaps counted as the caller's failed turns, and the agent transferred |
| 7702154 | Two short partitions each moved the call, and the carrier delayed both re-INVITEs. The former owner is silent from the move on, so the caller gave up. This remains open |
