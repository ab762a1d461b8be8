# Packets that were 80 ms late were never logged

**Found by** an independent test of the carrier connectors, by a model. Every tenth packet was delayed, and all of those were gaps.

**Cause.** Later packets waited only 40 ms for a missing one.

**Fix.** A late packet lengthens the wait for the rest of the call, up to 200 ms. That alone still lost the first one, so the wait
now starts at 200 ms and drops to 40 ms once it has expired three times. Packets with the onset of speech or a key get only the
short wait, because a long one would delay barge-in.

**Cost.** A call's first three losses delay the next frames by 200 ms, as does any loss on a line that has reordered.

**Open.** A packet that misses the wait is a gap. Logging it needs an acknowledged message with an earlier position, which the ingest
protocol lacks. As an ordinary late frame, each one would also void an approval.

**Test.** `first_late_packet_of_a_call_is_logged_in_order`, `wait_for_a_missing_packet_is_extended_in_speech_but_not_at_its_onset`,
`reorder_timeout_grows_after_a_late_packet`; `known_issue_packet_that_misses_the_longest_wait_is_logged`.
