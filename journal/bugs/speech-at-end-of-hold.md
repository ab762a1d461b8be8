# Speech at the end of a hold vanished without a gap

**Found by** an independent test of the carrier connectors, by a model. The ACK that ended a hold was lost once, so it came
500 ms after the caller's audio. "Don't go ahead" was logged as "go ahead", and paid.

**Cause.** The gateway discarded audio until the signalling arrived.

**Failed attempts.** The packets between our offer and the answer that ends a hold were first taken for the caller's. A second independent test found
announcements in claim descriptions, because a carrier may play them until it answers. They were then discarded if the hold had had a sound. A third
test found speech lost after music, and announcements committed after a silent hold.

**Fix.** Nothing tells the two apart, so those packets are logged as hold audio, which enters no turn, and a sound in them is a gap. Only music
that continues for under 400 ms is discarded, because no ACK is retransmitted so soon. A late re-INVITE gives no notice at all, so a sound
that starts after a pause in the last 1.6 s of any hold is a gap too.

**Cost.** A caller who speaks before a lost ACK's retransmission is asked again. An announcement before a slow answer is stored, without a
transcript, and the agent asks again.

**Test.** `sound_before_the_answer_that_ends_a_silent_hold_is_logged_but_enters_no_turn`, `sound_that_starts_just_before_the_end_of_a_hold_is_a_gap`,
`hold_audio_before_an_answer_is_no_speech_and_is_a_gap_if_the_ack_may_have_been_lost`; `known_issue_announcement_before_a_slow_answer_is_not_stored`.
