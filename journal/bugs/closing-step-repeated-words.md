# A hang-up applied the first part of a continued turn twice

**Found by** an independent check of call histories, by a model. A note read "the wall is the wall is ruined".

**Cause.** The closing step got the whole transcript of the abandoned turn, with the state that already had its first part. It also lacked the results that this turn had received.

**Fix.** It takes the state and the results from that turn's input.

**Test.** `hang_up_after_a_continued_turn_applies_its_first_part_once`.
