# The documented backup emptied itself when the archive's mount was lost

**Found by** an independent test of the operator's tools, by a model. The next run deleted every manifest from the backup.

**Cause.** `rsync --delete` mirrored the empty mount point.

**Fix.** Each step first requires the archive's id, and that it equals the backup's. A failed step stops the rest.

**Cost.** A new archive needs a new backup directory.

**Test.** The finder's script, which runs the documented commands.
