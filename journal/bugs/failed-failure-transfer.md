# A failed transfer after a timeout hung up without a word

**Found by** an independent test of the connectors, by a model. The claims system was down, Kiln transferred the caller, and the desk was busy.

**Cause.** The gateway closed the call after any failed transfer for a platform failure, although the controller was healthy.

**Fix.** It reports the failure, and the agent tells the caller and waits for its reply again. The cause may be permanent, so a second such failure
closes the line, and the gateway then apologizes.

**Cost.** Such a caller may wait for a second reply timeout.

**Test.** `failed_transfer_after_a_platform_failure_is_reported_and_a_close_gets_the_apology`, `call_continues_once_after_a_failed_transfer_for_a_platform_failure`.
