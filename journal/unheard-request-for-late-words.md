# A request for late words counted although the caller did not hear it

**Found by** the simulator and the independent check.

**Cause.** A request counted once the gateway had played it, even into a dead line. The reply to a turn with a gap counted once it was committed.

**Fix.** An outage during the request revokes it, as does a turn in the reply's first sentence.

**Tests.** `request_that_played_into_an_outage_is_repeated` and `reply_to_late_words_that_is_interrupted_in_its_first_sentence_is_repeated` in `kiln-call`.
