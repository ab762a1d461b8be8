# One lost packet made the next loss count as silence

**Found by** an independent test of the carrier connectors, by a model. Before a relay that renumbers packets, 20 ms of silence
were lost, and 400 ms later the "don't" of "don't go ahead". It paid in 3 of 3 calls.

**Cause.** Any timestamp jump made the gateway take the source for one that suppresses silence.

**Fix.** Only comfort noise or a pause of a second shows that. A loss of that length voids an approval by itself.

**Cost.** A source that starts to suppress silence has gaps until its first such pause.

**Test.** `short_loss_does_not_make_the_next_one_count_as_silence`.
