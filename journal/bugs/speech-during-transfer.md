# Speech during a failed transfer vanished without a gap

**Found by** an independent test of the SIP gateway, by a model. The carrier kept a call `sendrecv` while the target
rang, and then reported 486. The caller's words in that time were not in the log, and neither was a gap.

**Cause.** The gateway treats a pending transfer as a hold, and discards audio and keys on hold.

**Fix.** Unless the carrier holds the call, its audio and keys are logged in the `ON_HOLD` frames, which enter no turn. If it had speech or a
key, the gateway also logs a loss when the transfer fails, because the agent has not heard it. The first fix had only that loss.

**Cost.** Ringback that the carrier sends without a hold is logged too, and causes a gap. Only administrators hear the audio.
It is transcribed like a backchannel, since the words may be the carrier's.

**Open.** Twilio streams nothing during `<Dial>`. A one-way stream could, but Twilio's webhook reports an answer only when the transferred call ends, so
Kiln would also store the conversation with the colleague. A redundant stream's audio is discarded after a successful transfer for that reason.

**Test.** `known_issue_speech_while_a_transfer_rings_reaches_a_gateway`; `speech_during_a_transfer_is_logged_and_hold_music_is_not`, `transfer_has_one_hold_frame_for_each_20_ms_with_or_without_packets`,
`speech_during_a_failed_transfer_is_a_gap_unless_the_carrier_held_the_call`, `key_during_a_transfer_is_logged_on_hold_unless_the_carrier_holds_the_call`, `key_on_hold_enters_no_turn`, `speech_while_a_transfer_rings_is_transcribed`.
