# An older release opened newer journals

**Found by** a review of the documents, by a model. 0.2.0 reads a retraction as a request, and ignores newer records.

**Cause.** Every release wrote format version 2.

**Fix.** Journals have version 3, and version 2 is still read. Archive objects keep version 2, because both releases share them in a rolling upgrade.

**Cost.** An older binary's commands still open the archive.

**Test.** `assert_downgrade_is_refused` in the tests of released data.
