# A SIP request was lost with its TCP connection

**Found by** an independent test of the SIP gateway, by a model. A firewall reset an idle connection at Kiln's next request. A session refresh then
dropped a working call, a transfer failed after 32 s, and a BYE never arrived.

**Cause.** A transaction on a reliable transport is not retransmitted, and it ignored the end of its connection.

**Fix.** The same request is sent on a new connection, at most twice for each response. Its branch is unchanged, so a carrier that got the first treats it as a retransmission.

**Test.** `request_is_retransmitted_on_a_new_connection_if_its_own_closes`.
