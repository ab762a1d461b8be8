# A call with late audio stayed on its controller for up to 1.4 s

**Found by** a model that compared the client's tests with their history. One had been relaxed from 22 frames to 70.

**Symptom.** The fence discards late audio, so the caller heard silence for that time.

**Cause.** The client avoids a controller after 300 ms of late audio, but evaluates each call only once a second, to spread the moves.

**Fix.** On an avoided controller, a call that waits for a discarded frame is evaluated every 100 ms. The others still leave over a second.

**Cost.** The calls in which the agent is speaking move within 100 ms of each other.

**Tests.** `calls_with_late_audio_leave_within_440_ms_whatever_their_index`, and `continually_late_audio_moves_the_call_and_mutes_the_old_controller` with its 22 frames.
