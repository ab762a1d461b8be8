# An SRTP call was deaf after a sequence reset

**Found by** an independent test of the SIP gateway, by a model. After a hold the carrier lowered its sequence number under
the same key and SSRC, against RFC 3711. No later packet was logged.

**Cause.** The replay window rejected the packets. A call was also deaf from its 65th SSRC on.

**Fix.** The gateway records the ranges of sequence numbers and timestamps that each source has used. A replay repeats both,
so an authentic packet outside them starts a new window, and packets inside an old range stay rejected. An adopter also
rejects the 11 hours of timestamps before its first packet.

**Cost.** A forged packet from the carrier's address takes up to 33 authentications. A sender that repeats both its sequence
numbers and its timestamps cannot be told from a replay, and is not heard until it passes them. Nor is SRTCP whose index restarts.

**Test.** `encrypted_stream_is_heard_after_a_sequence_reset`, `each_packet_is_decrypted_once_across_sequence_resets_and_new_sources`.
