# Two copies logged the same audio, once as late

**Found by** an independent test of the connectors, by a model.

**Cause.** The waits of both copies ended together. The one that could not feed the log went first, so its frames were late before the other logged them.

**Fix.** Such a copy goes last. That alone did not help on a cluster, where the waits differ by milliseconds. So a copy that is behind a gap
now feeds the log if its audio arrives in real time.

**Tests.** `copy_behind_a_gap_repeats_no_audio_of_a_second_copy` and `live_audio_of_a_copy_behind_a_gap_continues_the_log` in `kiln-media`.
