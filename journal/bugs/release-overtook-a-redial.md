# A waiting payout overtook the refusal of a redial

**Found by** an independent test of the core, by a model. In one archive outage the caller approved, hung up, redialled and refused. When the archive returned the first call paid, in 20 of 20 pairs, and nobody was told.

**Cause.** Both calls retried their appends independently, so their timers decided the order. A refusal that lost had no notification.

**Fix.** After a hang-up, a delayed release first probes the sequence, and follows the answer by 10 s. A refusal is retried every 4 s. One that still comes too late runs the request's
notification, unless the caller has heard that.

That timeout alone lost whenever the refusing call was delayed for longer. So a delayed refusal is now announced to the replicas of every group. Each retains it, and stores it before it stores or answers another append of that key.

**Cost.** One message to each replica for every second retry of a refusal. A delayed payout is 10 s later. An approval that follows a refusal within one outage is now parked if the caller hangs up, where it used to depend on the timers.

**Second fix.** Replicas retain a refusal only in memory, so the release still won if its replica had restarted or was cut off from the refusing call.
Before the probe and again before the release, the writer now asks two replicas of every group for their refusals of the key, and hands those to its replica.
A restarted replica answers once all its open calls have a writer, which repeats its notice.

That costs a round trip, and a group without a quorum delays every late payout. Sending the probe itself to all replicas was rejected on paper: it multiplies the archive's load just as it returns.

**Open.** A controller cannot tell a lost group from a removed one, so it waits for ten minutes. Waiting for ever, or parking, would stop every late payout after a removal.

**Tests.** `sequences` in `kiln-log`; `release_after_an_outage_yields_to_the_refusal_of_a_redial` and `release_after_an_outage_waits_for_the_log_group_of_a_redial` in `kiln-call`.
`known_issue_refusal_in_a_log_group_that_is_lost_for_over_ten_minutes_stops_the_payout` shows the open case.
