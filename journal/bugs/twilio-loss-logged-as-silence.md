# A Twilio stream that started late logged losses as silence

**Found by** the simulation at `126a317`: seeds 9200019 and 9200179 with `--stress-gateways`, and 9300476 (`frames_lost`, "the log has no gap").

**Cause.** A mark's echo without audio made the receiver take the stream for one that suppresses silence. The first chunk's timestamp then showed that the audio
had only been delayed, but the mode stayed, so a later jump in the timestamps was confirmed as silence.

**Fix.** The mode is provisional until the timestamps have skipped a silence.

**Cost.** None. **Test.** `loss_after_a_delayed_start_is_not_confirmed_silence`.
