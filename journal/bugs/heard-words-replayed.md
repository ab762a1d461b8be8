# Heard words play again after a log outage (open)

**Found by** an independent check of call histories, by a model. With all replicas killed for 2 s in a reply, 7 of 24 callers heard up to three words twice. The transcript has them once.

**Cause.** A clause's text is durable before it plays, but the record that maps its frames to words is not. Without that record, the new owner restarts the clause.

**Not fixed.** Making each clause wait for its record was built, and removed. No word was repeated, but every stall of the log then stopped the reply in mid-sentence, even without a takeover, and three tests of playout timing failed.
With 10 ms syncs, `peak` in `measure_policy` went from 515 to 525 ms at p50, and from 689 to 693 ms at p90.
Counting the unlogged frames as heard words is wrong if they were a filler, and the words may be an offer's amount.

**Test.** `known_issue_words_that_played_in_a_log_outage_are_not_repeated`.
