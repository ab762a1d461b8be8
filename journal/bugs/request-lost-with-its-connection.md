# A SIP request was lost with its TCP connection

**Found by** an independent test of the SIP gateway, by a model. A firewall reset an idle connection at Kiln's next request. A session refresh then
dropped a working call, a transfer failed after 32 s, and a BYE never arrived.

**Cause.** A transaction on a reliable transport is not retransmitted, and it ignored the end of its connection.

**Fix.** The same request is sent on a new connection, with an attempt every 500 ms. A connection also fails if its data is unacknowledged for 10 s.

**Failed attempt.** A second independent test found that two immediate attempts missed a restart of the carrier's proxy. It also found a transfer reported as failed,
because the carrier had accepted the first `REFER` and rejected the second as a duplicate. After such a rejection, `NOTIFY` decides.

**Test.** `request_is_retransmitted_on_a_new_connection_if_its_own_closes`.
