# A takeover forgot `Retry-After`

**Found by** an independent check of call histories, by a model. A payout that was deferred for 60 s was sent again after 7 s, by a new owner.

**Cause.** Only the owner's memory had the delay.

**Fix.** It is logged, at the cost of one record for each deferred request. Older readers skip the record.

**Test.** `retry_waits_for_the_delay_that_the_tool_asks_for`.
