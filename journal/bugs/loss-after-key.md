# A loss directly after a key counted as silence

**Found by** an independent test of the carriers, by a model. The caller pressed 1 and said "no wait stop", which was lost before a
relay that renumbers packets. It paid in 8 of 8 calls.

**Cause.** A source may pause its audio for a press, and that excused a timestamp jump of any length.

**Fix.** A press excuses only its own time and 300 ms.

**Cost.** A source that sends its silence, but pauses for longer after a key, causes a gap.

**Test.** `press_excuses_only_a_short_jump_of_a_continuous_source`.
