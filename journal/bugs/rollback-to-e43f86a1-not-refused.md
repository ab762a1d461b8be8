# `e43f86a1` opened newer journals

**Found by** `benches/compare_released_data.py` with its two programs exchanged.

**Symptom.** After a rollback the old release started, and a call that was live at the kill was still `live` two minutes later.

**Cause.** Both builds wrote journal format 3, although the records and the agent's state had changed. Which of them the old release could not use was not traced.

**Fix.** Journals have version 4, which the old release refuses at its start.

**Cost.** There is no rollback once a log replica has run the new build.

**Test.** `assert_downgrade_is_refused` in the tests of released data.
