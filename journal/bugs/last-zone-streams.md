# The last gateway closed its Twilio streams

**Found by** the independent check. With two zones down, the remaining gateway closed its streams after 3 s, and the speech until the next ones was lost.

**Cause.** A gateway cannot tell that from its own partition, in which the close lets the calls reach other gateways.

**Fix.** With `account_sid`, working controllers move the calls through the REST API, so the gateway keeps its streams for 10 s. Without it, the close is the only way to move, and remains.

**Cost.** By the settings, a call that is cut off together with its controller moves after the 5 s orphan timeout, instead of after 3 s. This was not measured.
**Test.** `streams_that_the_api_can_redirect_stay_open_for_the_longest_survivable_outage`.
