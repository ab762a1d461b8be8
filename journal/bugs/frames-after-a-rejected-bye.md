# A gateway stopped receiving although the carrier had rejected its BYE

**Found by** the simulator, under overlapping faults of gateways.

**Cause.** After its apology, a cut-off gateway closed the call 100 ms after its BYE. Another gateway's re-INVITE had raised the CSeq, so the carrier went on sending.

**Fix.** The gateway receives until the audio stops, for at most 32 s.

**Test.** `audio_after_a_rejected_bye_is_logged` in `kiln-sim`.
