# A signalling fault ended a call whose media worked

**Found by** an independent test of the SIP gateway, by a model. A TCP connection closed just after a re-INVITE, and the
gateway sent BYE at once or 32 s later. It also hung up after 40 s of rejected re-INVITEs.

**Cause.** A 200 that could not be sent, or got no ACK, closed any call. Rejections did not stop the re-INVITE's timeout.

**Fix.** Those faults close only a call that is not established yet. After 40 rejections the retries are 10 s apart.

**Failed attempt.** The call first kept the offer that had no ACK. An independent test of the fix, by a model, found a call on hold for good
although the carrier had never seen the answer. A re-INVITE now follows.

**Cost.** If the carrier is really gone, the call lasts until that re-INVITE times out.

**Test.** `established_call_survives_a_reinvite_without_an_ack`, `working_call_survives_rejected_reinvites`.
