# A copy's audio from before the log's first frame was dropped

**Found by** the simulation, seed 8830083 with `--stress-gateways` at `a76e6d3`. The owner missed a call's first nine packets, and the copy's were acknowledged but not logged.

**Cause.** The frames before a copy's first match were late only if that match was not the log's first frame. **Fix.** They always are.

**Cost.** A late record and its transcript for each call whose copy starts first. **Test.** `copys_audio_before_the_first_logged_frame_is_late`.
