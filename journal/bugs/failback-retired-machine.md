# Moving a replica back retired its first machine

**Found by** an independent test of the operator's tools, by a model. It started with an empty disk within a minute of its successor's stop.

**Cause.** A recent entry in `active/` was taken for a running process.

**Fix.** Before it joins, the replica waits until that entry is renewed or expires.

**Cost.** Such a start takes up to a minute.

**Test.** `slot_owner_that_has_stopped_is_not_taken_for_a_running_one`.
