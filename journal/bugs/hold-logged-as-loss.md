# A hold without packets was logged again as lost audio

**Found by** an independent test of the gateways, by a model. It was a regression of [the fix at a hold's end](speech-at-end-of-hold.md).

**Cause.** Packets before the answer were handled before the hold's end had excused their timestamp jump.

**Fix.** The answer excuses it first.

**Test.** `hold_without_packets_is_no_loss_if_they_resume_before_the_answer`.
