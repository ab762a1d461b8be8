# Two copies logged the same audio, once as late

**Found by** an independent test of the connectors, by a model.

**Cause.** The waits of both copies ended together. The one that could not feed the log went first, so its frames were late before the other logged them.

**Fix.** Such a copy goes last.

**Test.** `copy_behind_a_gap_repeats_no_audio_of_a_second_copy` in `kiln-media`.
