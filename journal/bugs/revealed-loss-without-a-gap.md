# A loss that a source revealed later left no gap

**Found by** the simulator, under overlapping faults of gateways.

**Cause.** A source's silence did not advance it past logged audio. When it then revealed that silence as a loss, the part beyond the log's end was forgotten.

**Fix.** The merger counts that silence, and advances the source when it is revealed. A remainder is a gap.

**Test.** `silence_that_a_copy_reveals_as_a_loss_past_the_log_is_a_gap` in `kiln-media`.
