# A key sent as `INFO` never approved a payout

**Found by** an independent test of the SIP gateway, by a model. On a trunk that suppresses silence and sends neither comfort noise nor RTCP, each press of 1 got "To approve, press 1." again.

**Cause.** The key is requested because its packet proves that the silence before it lost nothing. An `INFO` is no such packet.

**Fix.** If a key leaves the silence unconfirmed, the caller is asked the spoken question, and the packets of the answer confirm it.

**Test.** `key_that_confirms_no_silence_is_followed_by_a_spoken_question` in `kiln-call`.
