# A search index omitted restored calls

**Found by** an independent test of the operator's tools, by a model. On a host without the console, listings omitted a call, and `erase --caller` exited 0 without erasing it.

**Cause.** The backup had a manifest without its change list, and an index that was behind the backup saw no rollback.

**Fix.** An index lists the manifests again when a restore is recorded, or `parked/complete` changes.

**Cost.** Two requests for each refresh.

**Test.** `index_finds_a_restored_manifest_that_no_change_list_names`.
