# Audio before a late answer vanished

**Found by** an independent test of the SIP gateway, by a model. An INVITE had no SDP and its first two ACKs were lost.
69 frames that reached the gateway were not in the log, and there was no gap.

**Cause.** Only the ACK names the carrier's address, and the session dropped every packet until then.

**Fix.** Those packets wait for the answer, as they do in an adoption. The ones from the carrier are then logged.

**Cost.** Up to 1,024 packets of memory for each such call, until its ACK.

**Test.** `packets_that_precede_the_answer_to_a_first_offer_are_logged`.
