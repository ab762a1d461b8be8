# Speech at the end of a hold vanished without a gap

**Found by** an independent test of the carrier connectors, by a model. The ACK that ended a hold was lost once, so it came
500 ms after the caller's audio. "Don't go ahead" was logged as "go ahead", and paid.

**Cause.** The gateway discarded audio until the signalling arrived.

**Fix.** Packets that arrive on hold while our offer awaits its answer are kept, and logged if that answer ends the hold, unless their
source has played a sound in the hold. The first version lacked that exception, and a second independent test found announcements in
claim descriptions, because a carrier may play them until it answers. A late re-INVITE gives no notice at all. So a sound that starts after a pause in the last 1.6 s of any hold is logged as a gap.

**Cost.** A beep or the start of a tune in that time makes the agent ask again.

**Test.** `packets_that_precede_the_answer_that_ends_a_hold_are_logged`, `sound_that_starts_just_before_the_end_of_a_hold_is_a_gap`,
`hold_audio_that_lasts_until_a_slow_answer_is_neither_speech_nor_a_gap`.
