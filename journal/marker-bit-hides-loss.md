# The marker bit turned a lost "don't" into silence

**Found by** an independent test of the carrier connectors, by a model. A relay renumbered its packets and set the marker bit
after an upstream loss. "Please don't go ahead" lost a word, and paid in 4 of 4 calls.

**Cause.** Any timestamp jump with the marker bit counted as suppressed silence.

**Fix.** The bit excuses a jump only if the pause fits the source. It does not for a source that has sent its silence without a
pause, or directly after speech for one whose talkspurts have a hangover. Refusing it after all speech, or after every second
of silence, would put a gap before each utterance of a source with no hangover or a long one.

**Cost.** A source that starts to suppress silence without comfort noise causes one gap. A loss of a whole talkspurt before such
a relay, on a source that does suppress silence, leaves no trace.

**Test.** `marker_bit_excuses_a_jump_only_where_the_source_suppresses_silence`.
