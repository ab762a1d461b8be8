# A takeover that waits for the archive (open)

**Found by** an independent test of the core, by a model. In an archive outage, a controller's failure dropped the calls whose first
utterance began at frame 0 and was still open.

**Cause.** Replicas keep the frames after a call's replay start in memory, but a replay start of 0 also means that none was declared. The new
owner's read then goes to the archive and is retried until the client gives up. A restarted replica keeps no archived frames at all.

**Tried.** Treating 0 as declared fixed the test. It also keeps up to two minutes of every undeclared call in memory, and five tests of eviction
and deferral failed. Four passed once their writer declared its replay starts; `parts_are_deferred_while_syncs_are_slow` did not, for an unknown
reason, so the change was undone. It would not cover restarted replicas either. The general fix is a takeover that continues with a logged gap.

**Test.** `known_issue_utterance_from_the_first_frame_needs_no_archive`.
