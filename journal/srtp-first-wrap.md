# An SRTP call was deaf after a loss at its first wrap

**Found by** an independent test of the SIP gateway, by a model. The sequence started at 65533 and the first 100 ms were
lost. No packet was ever decrypted.

**Cause.** A new call tried only the rollover counter 0.

**Fix.** It also tries 1. A sender that lowers its sequence under the same key and SSRC is still not heard, because
accepting that would turn off replay protection.

**Cost.** One more authentication for a packet of an unknown source.

**Test.** `encrypted_stream_is_heard_if_its_packets_before_the_first_wrap_are_lost`;
`known_issue_encrypted_stream_is_not_heard_after_a_sequence_reset`.
