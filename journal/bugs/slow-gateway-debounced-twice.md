# Calls left a slow gateway after 2.6 s instead of 1 s

**Found by** the simulator: callers gave up on the silence.

**Cause.** The gateway waited 1 s before it reported late links, and the controller another.

**Fix.** The gateway reports them after 250 ms.

**Cost.** It also refuses new calls from then on.

**Test.** `calls_leave_a_delayed_gateway_within_two_seconds` in `kiln-sim`.
