# The archive did not sync a directory that another process had created

Found by the project's own journal. Not observed. On a file system other than ext4, a power loss could drop a new
partition with a confirmed manifest, or a key's sequence.

## Cause
Only a directory's creator synced its parent.

## Fix
Each handle syncs the parents of a directory the first time that it relies on it.

## Cost
One or two more syncs for each new directory, not measured.

## Test
The power-loss tests run on ext4, where the order of its journal hides the fault. So `writes_sync_the_directories_that_another_process_has_created`
observes the syncs themselves, and `path_of_a_new_or_recycled_segment_is_durable` does so for the journal.
