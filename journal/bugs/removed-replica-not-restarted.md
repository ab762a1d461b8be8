# A removed log group's calls were stranded

**Found by** the project's own journal, and a test that failed once in 30 runs. The calls were invisible until they were archived, and stayed in the journals if a replica or its supervisor crashed.

**Cause.** Nodes and commands read only the cluster file. A restarted replica could also exit before it had recovered, without recording that it had no calls.

**Fix.** The supervisor keeps the last file that had the replica until it has drained, and starts it from that, also after its own restart. The replica waits for its recovery. Commands find it at the address of its slot's owner.

**Cost.** A restarted replica whose peers have left takes 30 s to exit.

**Test.** `removed_log_replica_that_crashes_is_restarted_until_it_has_drained` and `call_of_a_removed_log_group_is_listed_and_is_archived_after_a_supervisor_crash`.
