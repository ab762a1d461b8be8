# Speech at the end of a hold vanished without a gap

**Found by** an independent test of the carrier connectors, by a model. The ACK that ended a hold was lost once, so it came
500 ms after the caller's audio. "Don't go ahead" was logged as "go ahead", and paid.

**Cause.** The gateway discarded audio until the signalling arrived.

**Fix.** Packets that arrive on hold while our offer awaits its answer are kept, and logged if that answer ends the hold, unless their
source has played a sound in the hold. The first version lacked that exception, and a second independent test found announcements in
claim descriptions, because a carrier may play them until it answers. A late re-INVITE gives no notice at all. So a sound that starts after a pause in the last 1.6 s of any hold is logged as a gap.
So is any sound before an answer that takes 400 ms, because a third test found speech that followed the music without a pause.

**Cost.** A beep or the start of a tune in that time makes the agent ask again, as does music before a slow answer. An announcement
that first starts between the offer and the answer is taken for the caller.

**Test.** `packets_that_precede_the_answer_that_ends_a_hold_are_logged`, `sound_that_starts_just_before_the_end_of_a_hold_is_a_gap`,
`hold_audio_before_an_answer_is_no_speech_and_is_a_gap_if_the_ack_may_have_been_lost`.
