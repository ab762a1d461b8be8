# A log group that had drained was reported as missing

**Found by** CI's release step. `kiln cluster status` exited 1 just after its replicas had exited.

**Cause.** Replicas compared the current members with a list of active groups that was up to 10 s old. Failure detection had usually taken that long, until removed nodes began to declare their exit.

**Fix.** A group is missing only if a listing that began after it stopped still has it.

**Cost.** A group that is really missing is reported up to 10 s later, and not during an archive outage.

**Test.** `log_group_that_has_drained_is_never_reported_as_missing`.
