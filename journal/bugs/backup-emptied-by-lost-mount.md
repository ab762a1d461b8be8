# The documented backup emptied itself when the archive's mount was lost

**Found by** an independent test of the operator's tools, by a model. The next run deleted every manifest from the backup.

**Cause.** `rsync --delete` mirrored the empty mount point.

**Fix.** Each step first requires the archive's id, and that it equals the backup's. That alone still emptied it during a restore, which copies the id early, so the archive must also have all the backup's change lists. A failed step stops the rest.

**Cost.** A new archive, or one restored from an older backup, needs a new backup directory.

**Test.** The finder's script, which runs the documented commands.
