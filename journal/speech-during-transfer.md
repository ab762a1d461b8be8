# Speech during a failed transfer vanished without a gap

**Found by** an independent test of the SIP gateway, by a model. The carrier kept a call `sendrecv` while the target
rang, and then reported 486. The caller's words in that time were not in the log, and neither was a gap.

**Cause.** The gateway treats a pending transfer as a hold, and discards audio and keys on hold.

**Fix.** If it has discarded speech or a key of a call that the carrier did not hold, the gateway logs a loss when the
transfer fails. The audio itself is still not logged: every reader of the log takes an `ON_HOLD` frame for one without
audio.

**Cost.** Ringback that the carrier sends without a hold also causes a gap.

**Test.** `speech_during_a_failed_transfer_is_a_gap_unless_the_carrier_held_the_call`;
`known_issue_speech_during_a_transfer_is_not_logged`.
