# A backlog repeated logged audio, or had a wrong position, after a takeover

**Found by** the simulator, under overlapping faults of gateways.

**Cause.** A new controller read only the last second of audio, so it could compare nothing older.

**Failed attempt.** Records held the digests next to each gap and loss. They split a backlog, but removed no duplicate, and each new kind of loss needed another digest.

**Fix.** While a source lags, `SourcesLagging` records hold its position and every digest that it has yet to reach. Late audio goes to the first run of fillers that can hold it.

**Cost.** About 700 bytes a second for up to 70 s, in a call with a copy and an unreachable source.

**Open.** Duplicates whose acknowledgement was lost over a second before a takeover are logged again as late.

**Tests.** `late_frames_repeat_no_logged_frame_after_a_takeover` and `audio_of_a_long_backlog_is_deduplicated_and_positioned_after_a_takeover` in `kiln-media`.
