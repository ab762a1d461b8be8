# A Twilio hang-up was recorded as a lost call

**Found by** an independent test of the connectors, by a model, in 12 of 12 calls that were redirected, hung up and then taken over.

**Cause.** A stream's stop counts as a hang-up only after 15 s without another stream, and only the owner's memory had it.

**Fix.** The stop is logged.

**Test.** `stopped_stream_is_a_hang_up_after_a_takeover_unless_another_followed` in `kiln-call`.
