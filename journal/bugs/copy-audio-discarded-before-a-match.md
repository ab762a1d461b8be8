# A copy's audio was discarded while the feed was cut from the carrier

**Found by** the simulator, under overlapping faults of gateways.

**Cause.** Unmatched audio of a copy counted as transcoded if the log had any audio since the copy began.

**Fix.** It is kept wherever the log can lack it. Once any copy has matched, a new one takes over from a feed that has only fillers.

**Test.** `first_audio_of_a_copy_is_kept_if_the_feed_stalls_before_a_match` in `kiln-media`.
