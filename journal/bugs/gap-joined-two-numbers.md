# A gap could join two numbers into another policy

**Found by** a review of deleted tests, by a model.

**Symptom.** Ten keys with a gap among them opened a claim without any read-back. Ten spoken digits with a short gap were accepted by going on to the loss.

**Cause.** The platform flags no gap in a turn of exactly ten keys, and the agent trusted every typed number. The gap can hide a `*` or a restart.
The deleted `number_with_a_gap_or_an_unknown_word_is_never_complete` covered only the wait before the reply. Its successor is
`number_with_a_gap_is_complete_only_if_the_gap_is_short_and_the_score_agrees`.

**Fix.** A typed number is read back if the line had a gap since the question began. A spoken number with a gap needs an explicit agreement.

**Cost.** A read-back or one question on such lines.

**Test.** `number_that_a_gap_may_have_joined_gets_no_claim_unconfirmed`.
