# A restore lost the access log's later entries

**Found by** a review of the documents, by a model.

**Cause.** The archive held the only copy.

**Fix.** Consoles and log replicas copy the entries to their disks, and put back the missing ones. A command keeps its own.

**Cost.** One file for each entry on each such host, and three listings every few seconds. A new host copies only the last seven days.

**Test.** `access_log_survives_a_restore` and `access_log_returns_from_the_copy_of_a_log_replica`.
