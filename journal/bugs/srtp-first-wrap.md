# An SRTP call was deaf after a loss at its first wrap

**Found by** an independent test of the SIP gateway, by a model. The sequence started at 65533 and the first 100 ms were
lost. No packet was ever decrypted.

**Cause.** A new call tried only the rollover counter 0.

**Fix.** It also tries 1.

**Cost.** One more authentication for a packet of an unknown source.

**Test.** `encrypted_stream_is_heard_if_its_packets_before_the_first_wrap_are_lost`.
