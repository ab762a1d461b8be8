# Timestamp jumps made a call deaf

**Found by** an independent test of the SIP gateway, by a model. After 20 jumps of the RTP timestamp in 2 s, the gateway
dropped the call's real-time audio.

**Cause.** Each jump charged up to 1 s of inferred loss to the budget that limits audio to 15 s ahead of real time.

**Fix.** Loss beyond the time that passed has its own budget of 2 s, which shortens the logged loss and drops no packet.

**Cost.** A stream can add 2 s more of frames at once, and one that jumps all the time doubles its frame rate.

**Test.** `timestamp_jumps_are_gaps_and_drop_no_audio`.
