# A stalled stream's words were logged twice

**Found by** an independent test of the Twilio connector, by a model. With a redundant stream, the owner's stream stalled for about a second while the caller
said "four eight". In 10 of 12 calls the words were logged and committed twice.

**Cause.** The backlog began with silence, and the copy had since logged silence too. The merger took that for a common silence and moved the owner to the
log's end, so the rest of its backlog matched nothing.

**Fix.** An owner whose own frame count has not reached the end of the logged audio is not in a common silence. One that has never been aligned has no such count, and is treated as before.

**Failed attempt.** Counting from the source's logged offset passed the first test and left 10 of 20 real calls wrong. A copy that has had only digital silence
takes over with a gap, which clears that offset. The count now starts at the owner's last logged or matched frame, and includes the gaps since.

**Cost.** An owner whose count lags takes the feed back that much later. **Tests.** `backlog_of_the_owner_repeats_no_audio_of_a_copy_that_fed_after_a_gap`,
`backlog_of_the_owner_that_starts_with_silence_repeats_no_audio_of_the_copy`.

**Second fix.** A test of the fix, by a model, found the words twice if both streams omit silence: the owner's timer then makes fillers
during the stall, so it does not seem behind. No count can settle that, so the alignment is now treated as a guess. The owner keeps the digests of the copy's audio
that it skipped, and logs silence in place of a frame that has one. Dropping the frame was rejected, because a takeover derives the feed's sequence number from the log.
The digests do not survive a takeover. Test: `backlog_after_the_timers_silence_repeats_no_audio_of_the_copy`.
