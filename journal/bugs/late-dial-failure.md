# A retried report of a failed transfer hung up on the caller

**Found by** an independent test of the connectors, by a model. The target did not answer, the report met a frozen gateway, and its retry got `<Hangup/>`.

**Cause.** The gateway closed the call as transferred after 28 s, which left 3 s for a webhook whose one attempt may take 5 s.

**Fix.** It waits 45 s, as the controller does. A failure that is reported later gets the apology.

**Cost.** The record of an answered transfer closes 17 s later.

**Test.** `dial_failure_returns_to_the_agent_after_retries_and_gets_the_apology_after_the_close`.
