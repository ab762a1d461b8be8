# A gateway's loss ended a ringing transfer

**Found by** an independent test of the Twilio connector, by a model. After a kill of the gateway that had returned `<Dial>`, an unanswered caller got `<Hangup/>`. After a drain, an answered transfer was logged as lost.

**Cause.** Only that gateway's hold frames kept the call open, and the 15 s loss timeout is shorter than the ringing.

**Fix.** The webhook returns `<Dial>` once a hold frame is durable, and a call whose log ends in such frames waits 45 s and closes as transferred.
The first version closed the call as lost at the failure's report, because the 15 s had passed by then; the report now restarts the wait.
The report also shares the redirect's waits, so an outage at that moment leads to more attempts and the apology, instead of a 503 or a silent hang-up.

**Cost.** The dial starts one change of owner later. **Tests.** `call_outlives_the_gateway_that_holds_it_while_a_transfer_rings`, `failed_dial_is_reported_after_an_outage`.
