# A caller stayed on a silent line after the apology

**Found by** the simulator. A gateway was cut off, the carrier rejected another gateway's re-INVITE, and then the first one's BYE for its lower CSeq.

**Cause.** The gateway ignored the response to its BYE.

**Fix.** After a 500, it repeats the BYE with the highest CSeq if packets still arrive a second later. That shows that no gateway has taken the call.

**Cost.** Such a call closes up to 3 s later in the log.

**Open.** A source that suppresses those 3 s of silence gives no such evidence.

**Test.** `rejected_bye_after_the_apology_is_repeated_if_the_audio_has_not_moved`.
