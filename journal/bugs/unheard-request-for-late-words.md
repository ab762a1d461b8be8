# A request for late words counted although the caller did not hear it

**Found by** the simulator.

**Cause.** A request counted once the gateway had played it, even into a dead line.

**Fix.** An outage during the request revokes it.

**Undone.** A turn that interrupted the reply to a gap also revoked it. A continued turn already keeps its gap, so that only made a caller type a complete number a third time.

**Test.** `request_that_played_into_an_outage_does_not_count` in `kiln-call`.
