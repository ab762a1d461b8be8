# Packets that were 80 ms late were never logged

**Found by** an independent test of the carrier connectors, by a model. Every tenth packet was delayed, and all of those were gaps.

**Cause.** Later packets waited only 40 ms for a missing one.

**Fix.** A packet that misses the wait lengthens it for the rest of the call, up to 200 ms. A long wait from the start would delay the
frames after every real loss, and with them barge-in. So the first late packet is still a gap, as is any that is over 200 ms late.
Logging those needs a way to send a frame with an earlier position, which the ingest protocol lacks.

**Cost.** On a line that has reordered, a loss delays the next frames by up to 200 ms.

**Test.** `reorder_timeout_grows_after_a_late_packet`; `known_issue_first_packet_that_misses_the_reorder_timeout_is_a_gap`.
