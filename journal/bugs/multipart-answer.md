# A multipart answer ended the call

**Found by** an independent test of the SIP gateway, by a model. The carrier answered a failover's re-INVITE with SDP
and ISUP parts, and the gateway sent BYE.

**Cause.** Only offers were searched for their SDP part.

**Fix.** Answers in a 200 or an ACK are searched too.

**Cost.** None.

**Test.** `multipart_answer_completes_an_adoption`.
