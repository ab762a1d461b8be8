# A word that was partly late at a loss had no transcript

**Found by** the simulator, under overlapping faults of gateways.

**Cause.** The recognizer got the logged audio around late frames only at a change of source.

**Fix.** It gets that audio wherever late frames are positioned, if their utterance is still open.

**Test.** `word_that_is_partly_in_a_loss_is_transcribed_with_its_logged_part` in `kiln-call`.
