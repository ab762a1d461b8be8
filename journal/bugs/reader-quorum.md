# A reader counted an emptied replica in its quorum

**Found by** a review of the call log, by a model. With one replica down, an emptied one and one that had missed a call answered that the call did not
exist, or returned only its start. Listings gave no warning, and retention and an operator's execution rely on them.

**Cause.** Any two replies were a quorum.

**Fix.** A replica says whether it may have lost entries. A reader needs two replies without that flag, or all three.

**Cost.** With a zone lost, listings warn and exit 1 after a survivor's reboot, and its old calls cannot be read until the zone returns.

**Test.** `reader_does_not_count_an_emptied_replica_in_its_quorum`.
