# The ledger's directory was not synced to its parent

**Found by** an earlier review of power loss, by a model.

**Symptom.** By reading only: a power loss could remove a new ledger directory on some file systems.

**Cause.** Only the directory itself was synced.

**Fix.** The parent of each created directory is synced too.

**Cost.** One sync for each created directory.

**Test.** `parent_of_each_created_directory_is_synced` checks the list of directories, not a power loss.
