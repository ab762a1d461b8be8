# A file manager's file in the archive stopped every command

**Found by** an independent test of the operator's tools, by a model. It was `streams/.DS_Store`.

**Cause.** Any name there counted as a stream, and listing under a file fails like an outage.

**Fix.** Streams are directories, and every listing omits hidden files.

**Cost.** None.

**Test.** `files_of_a_file_manager_affect_nothing`.
