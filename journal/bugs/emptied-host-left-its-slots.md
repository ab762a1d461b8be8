# A host that returned without its disk left its groups on two replicas

**Found by** the independent check: `--pool reports --seed 385380` dropped 5 of 130 calls on `c29eb465`.

**Cause.** An emptied disk gave the host a new id, and an absent id never loses its slot. The old record left the membership list with its name, so
`kiln cluster status` exited with 0. The next failure in another zone then took the group's quorum. After a reboot, its calls stayed live until
`kiln archive replace-replica`, and the executor waited for them.

**Fix.** The high half of a host's id is a hash of its name. A host takes the slot of an earlier id with its name, and recovers it from both peers.
That is evidence and not suspicion, and it is the handover that the model checks. Both peers must be ready under their own ids, so hosts that all
start without their volumes do not replace a group with empty replicas. A name in the table would have needed a new field in every claim.

Such a host was also refused for its name if it returned before the hubs had noticed the failure. It now waits up to 8 s for that.

**Still open.** A failed host that is replaced under another name leaves its groups on two replicas until their calls end. Status reports it for 5 minutes.

**Tests.** `call_survives_a_failure_after_a_host_has_returned_without_its_disk`, `host_that_has_lost_its_disk_takes_its_slot_again_unless_a_peer_has_too`,
`failed_host_returns_at_once_without_its_disk_and_recovers_its_replica`.
