# A backup that was copied over the archive undid retention

**Found by** an independent test of the operator's tools, by a model. The calls were listed as erased, but `calls show` printed them.

**Cause.** Retention trusts the index, and such a copy shortens no change stream.

**Fix.** Before it deletes a pack, retention reads the manifest of the pack's oldest expired call. If that is not erased, it rebuilds the index and starts again. That missed a restore after which `retention_days` was raised, so retention also raises a counter in the archive, and an index that sees it fall is rebuilt.

**Cost.** Two more reads for each pack.

**Test.** `retention_erases_a_call_again_after_a_backup_is_copied_over_the_archive` and `search_finds_an_expired_call_that_was_copied_back_from_a_backup`.
