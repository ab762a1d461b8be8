# Heard words play again after a log outage (open)

**Found by** an independent check of call histories, by a model. With all replicas killed for 2 s in a reply, 7 of 24 callers heard up to three words twice. The transcript has them once.

**Cause.** A clause's text is durable before it plays, but the record that maps its frames to words is not. Without that record, the new owner restarts the clause.

**Not fixed.** Both options were rejected on paper. Waiting for the record adds a sync to every reply's latency, and a stutter at each clause on a slow disk. Counting the unlogged frames as heard words is wrong if they were a filler, and the words may be an offer's amount.

**Test.** `known_issue_words_that_played_in_a_log_outage_are_not_repeated`.
