# A signalling fault ended a call whose media worked

**Found by** an independent test of the SIP gateway, by a model. A TCP connection closed just after a re-INVITE, and the
gateway sent BYE at once or 32 s later. It also hung up after 40 s of rejected re-INVITEs.

**Cause.** A 200 that could not be sent, or got no ACK, closed any call.

**Fix.** That closes only a call that is not established yet.

**Cost.** If the carrier is really gone, the call lasts until the media timeout.

**Test.** `established_call_survives_a_reinvite_without_an_ack`; `known_issue_rejected_reinvites_end_a_working_call`.
