# Gateway tests failed now and then on a busy machine

**Found by** repeated runs of the gateway's tests under load.

**Cause.** A gateway reports one pause of 80 ms as slowness. The tests' controller moved the call at once, which a real one does not.
Stopping the test process for 120 ms at intervals reproduced the three failures.

**Fix.** That controller acts on the report only for the gateway whose links a test has slowed.

**Test.** `streams_stay_open_while_no_gateway_has_a_controller`, among others, under such pauses.
