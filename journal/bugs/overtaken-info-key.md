# A retransmitted INFO dropped a key without a gap

**Found by** an independent test of the SIP gateway, by a model. One `INFO` was lost and retransmitted behind the next.
The log had nine of ten digits and no gap.

**Cause.** A request with a lower CSeq gets 500, as RFC 3261 requires, and the timeline was not told.

**Fix.** After a skipped CSeq, keys wait up to 700 ms for the missing request, which then gets 200. A request that comes
later still gets 500 and is logged as a loss of 600 ms, because logging its key would give a number in the wrong order. The first
fix had only that loss. An `INFO` now also merges with an event or tone of the same key for 4 s, not 500 ms, since a
retransmission took longer than that and doubled the key.

**Cost.** A carrier that skips CSeq numbers, which is legal, has one key delayed by 700 ms in each call.

**Test.** `overtaken_info_key_is_logged_in_order`, `info_key_that_misses_the_reorder_timeout_is_a_gap`,
`retransmitted_info_does_not_repeat_the_key_of_an_event`.
