# A new copy's audio was dropped after a takeover

**Found by** the simulation, seed 9600102 at `3e78e70`. The owner was cut from the carrier, and 245 frames that only a new copy had were acknowledged but not logged.

**Cause.** A takeover assumes that the log has audio up to its replayed frames. The copy matched none of that, so it passed for a transcoded one, whose frames are duplicates.

**Fix.** Only audio that the merger has seen shows a mismatch. Seed 9604678 reached the same loss through an older backlog, so a mismatched copy's
frames are now dropped only if the log has audio from about their time.

**Cost.** A transcoded copy can repeat audio as late frames after a takeover. **Test.** `new_copys_audio_is_kept_after_a_takeover_while_the_feed_has_only_fillers`.
