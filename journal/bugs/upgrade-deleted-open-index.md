# A new command broke the previous release's running console

**Found by** an independent test of the operator's tools, by a model. Its search and webhook failed until its restart.

**Cause.** Every process deleted the older index files, although that console had one open.

**Fix.** Such a file is deleted only when no process has it open.

**Cost.** While the file exists, each command scans the processes.

**Test.** `index_of_an_older_release_is_deleted_only_once_its_console_has_closed_it`.
