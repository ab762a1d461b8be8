# A re-INVITE dropped audio until the carrier switched

**Found by** an independent test of the SIP gateway, by a model. A carrier changed its address or SRTP key 100 ms after
the 200, and 6 to 8 frames that reached the gateway were logged as lost.

**Cause.** The session replaced the address and the key at once. RFC 3264 and RFC 4568 expect an overlap.

**Fix.** The previous address and key stay valid until the first packet with the new ones, for at most 2 s. A call on
hold gets no overlap, because its previous source sends music.

**Cost.** A replaced address or key is accepted for up to 2 s longer. With `sip.share_rtp_ports` the previous address
has no route, so its audio is still a gap.

**Test.** `previous_address_is_heard_until_the_new_one_sends_or_the_overlap_ends`,
`previous_key_is_accepted_until_the_new_one_is_used`. `media_is_accepted_only_from_the_negotiated_address` now sends
from the previous address after the new one.
