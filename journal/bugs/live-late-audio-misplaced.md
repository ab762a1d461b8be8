# Late audio that arrived live was stored at another position

**Found by** the simulation at `e60965e`: seeds 11005243 and 11007504, and 11100070 and 11202706 with `--stress-gateways`.

**Symptom.** No frame was lost, but `LateFrames` had a position up to 4 s away from where the caller spoke.

**Cause.** A source that has never matched the log was positioned by when it was added, or at the next gap.
A carrier can apply a re-INVITE seconds late, and a new copy can get audio that the feed loses.

**Fix.** Each pending frame notes the end of the log at its arrival. Audio that arrives in real time while the log gets none belongs there.
A superseded source without a frame waits 300 ms, so that its rate of arrival is known.

**Failed attempts.** Using that position unconditionally misplaced audio in 2 of 3,000 stress seeds, where another source's backlog was logged there afterwards.
A real-time rate alone is no evidence, because a delayed link has it too.

**Cost.** Such a source's first late frames are logged up to 300 ms later.

**Tests.** `audio_after_a_delayed_reinvite_is_late_where_the_feed_lost_it` and `live_audio_of_a_copy_that_never_matched_is_late_where_it_arrived` in `kiln-media`.
