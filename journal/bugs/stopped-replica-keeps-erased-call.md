# A stopped replica keeps an erased call

**Found by** a review of the documented limits, by a model.

**Cause.** Nothing can write to a stopped machine's disk. Only encrypting each call with a key that an erasure destroys would make that copy unreadable. A call would then need the key's store to start or to be taken over, so this stays open.

**Measured.** A host was stopped, a call erased and the host started. Within 65 s no replica had a file with the caller's number or words.

**Test.** `stopped_replica_drops_an_erased_call_once_it_has_restarted`, and `known_issue_erasure_reaches_a_stopped_replica`.
