# A waiting payout overtook the refusal of a redial

**Found by** an independent test of the core, by a model. In one archive outage the caller approved, hung up, redialled and refused. When the archive returned the first call paid, in 20 of 20 pairs, and nobody was told.

**Cause.** Both calls retried their appends independently, so their timers decided the order. A refusal that lost had no notification.

**Fix.** After a hang-up, a delayed release first probes the sequence, and follows the answer by 10 s. A refusal is retried every 4 s. One that still comes too late runs the request's
notification, unless the caller has heard that.

That timeout alone lost whenever the refusing call was delayed for longer. So a delayed refusal is now announced to the replicas of every group. Each retains it, and stores it before it stores or answers another append of that key.

**Cost.** One message to each replica for every second retry of a refusal. A delayed payout is 10 s later. An approval that follows a refusal within one outage is now parked if the caller hangs up, where it used to depend on the timers.

**Open.** Replicas retain the refusal only in memory. The release still wins if its replica was cut off from the refusing call or has restarted, and that call is also delayed for 10 s longer. Closing that needs a search of all live logs, during which one lost group would stop every delayed payout.

**Tests.** `sequences` in `kiln-log`, and `release_after_an_outage_yields_to_the_refusal_of_a_redial` in `kiln-call`; `known_issue_refusal_that_is_stored_long_after_an_outage_stops_the_payout` shows the open case.
