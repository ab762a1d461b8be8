# A log group that was removed in an archive outage stayed "missing"

**Found by** an independent test of the operator's tools, by a model. Listings warned of the group for good, while `kiln cluster status` exited 0.

**Cause.** A replica tried once to record that it had no calls, and exited. The others still knew its group from gossip, so they reported no problem.

**Fix.** A removed replica exits only once the archive has recorded that. A group is reported if none of its replicas is up.

**Test.** `replica_that_is_removed_in_an_archive_outage_deactivates_its_slot_afterwards`.
