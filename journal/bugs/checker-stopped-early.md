# Actions reported missing while they waited in a queue

**Found by** two 400-call benchmarks of 0.2.0, which reported `actions_missing` 95 and 26 times. A model that worked on the
call's actions reproduced it, 48 times, with a burst and a claims system that takes 7.5 s a request.

**Cause.** The closing notes of all calls queue behind the claims system's limit, and each log stays open until its note
is done. 0.2.0 checked a log 15 s after the load if its line had closed, and the later code after 75 s, although
logs were still closing at 4 a second.

**Fix.** The checker waits while calls keep closing, up to 285 s. A request that is still unsent when no log has closed for
75 s is reported as before.

**Test.** `open_logs_are_awaited_while_others_keep_closing` covers the timeout's computation.
