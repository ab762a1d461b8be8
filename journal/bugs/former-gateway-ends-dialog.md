# A restarted gateway ended a call that had failed over

**Found by** an independent test of the connectors, by a model. An `INFO` was retransmitted to the restarted gateway, whose 481 made the carrier hang up.

**Cause.** Any unknown dialog got 481. A transaction keeps its first destination, although its dialog has moved.

**Fix.** For 32 s after the gateway's start, or after that dialog has left it, the response is 500 with `Retry-After`.

**Cost.** In that time, a carrier does not learn that a dialog is really gone.

**Test.** `request_for_a_dialog_that_may_have_moved_does_not_end_it`.
