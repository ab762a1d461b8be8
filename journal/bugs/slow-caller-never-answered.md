# A slow caller never got to answer the offer

**Found by** `kiln bench` without faults: 3 of 13,400 calls of `peak` were transferred after eight offers.

**Cause.** The request was repeated after 5 s of silence each time, and these callers take 5 s.

**Fix.** After one such repetition the call waits 7.5 s. A line that stays silent is transferred 17 s later.

**Test.** `caller_who_needs_longer_than_the_reprompt_delay_can_answer_the_repetition`.
