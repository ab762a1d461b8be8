# A retransmitted INFO dropped a key without a gap

**Found by** an independent test of the SIP gateway, by a model. One `INFO` was lost and retransmitted behind the next.
The log had nine of ten digits and no gap.

**Cause.** A request with a lower CSeq gets 500, as RFC 3261 requires, and the timeline was not told.

**Fix.** Such a key is logged as a loss of 600 ms, so the agent asks again. Logging it late would give a number of the
right length in the wrong order. Holding keys after a skipped CSeq was not tried: skips are legal, and the delay would
double keys that also come as events.

**Cost.** The caller types the number again.

**Test.** `overtaken_info_key_is_a_gap`; `known_issue_overtaken_info_key_is_not_logged`.
