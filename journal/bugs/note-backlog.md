# A backlog of notes exceeded the claims system's limit, and passed for missing actions

**Found by** `kiln bench`, which reported `actions_missing` after bursts, and by an independent test of the core, by a model, which saw 36 requests running with a limit of 6.

**Cause.** An attempt's timeout includes its wait for a permit. In a backlog each request got its permit just before that timeout, was sent and dropped, and freed the permit for the next.

The reports had another cause. With 7.5 s requests, the closing notes of 391 calls drained at 4 a second, which is the limit. The checker stopped after 75 s and reported 48 that were still queued. Release 0.2.0 stopped
after 15 s, and judged a log once its line had closed. A closing step that was committed after that read would appear as a note without a step, as one run reported. That report was not reproduced.

**Fix.** Every sent request keeps its permit in a task that outlives the attempt, as payouts already did.

**Test.** `sent_note_keeps_its_permit_after_its_attempt_has_ended` in `kiln-claims`.
