# Packets that were 80 ms late were never logged

**Found by** an independent test of the carrier connectors, by a model. Every tenth packet was delayed, and all of those were gaps.

**Cause.** Later packets waited only 40 ms for a missing one.

**Fix.** A late packet lengthens the wait for the rest of the call, up to 200 ms. That alone still lost the first one, so the wait
now starts at 200 ms and drops to 40 ms once it has expired three times. Packets with the onset of speech or a key get only the
short wait, because a long one would delay barge-in.

**Cost.** A call's first three losses delay the next frames by 200 ms, as does any loss on a line that has reordered.

**A packet that misses the wait** was still discarded. It is now sent as a `late_packet` control, which the client resends until a later frame is
acknowledged, and stored in its own record. As an ordinary late frame, each one would void an approval and start a transcription, although
its gap has already been judged. A controller of 0.2.0 ignores the control.

**Limits.** The audio is in the frame export, but not in the recording or a transcript. A packet that is over 128 packets late, or arrives after its call
has moved or gone on hold, is only a gap.

**Test.** `first_late_packet_of_a_call_is_logged_in_order`, `wait_for_a_missing_packet_is_extended_in_speech_but_not_at_its_onset`,
`reorder_timeout_grows_after_a_late_packet`, `packet_that_misses_the_longest_wait_is_kept_once_with_the_index_of_its_loss`,
`packet_that_arrives_after_its_loss_is_logged_with_that_position`, `late_packet_is_listed_once_at_its_loss_unless_a_copy_filled_that`.
