# An erasure by root stopped all archiving

**Found by** an independent test of the operator's tools, by a model. Every upload then failed with "Permission denied".

**Cause.** The command created directories and packs that only root could read.

**Fix.** What root writes is given to the owner of `archive-id`. Switching the command's user was rejected, because its exports and its index may be root's.

**Cost.** A node can fail, and retries, in the moment before the owner changes.

**Test.** `objects_that_root_writes_belong_to_the_archives_owner`.
