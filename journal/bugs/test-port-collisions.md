# Tests that shared a port now and then

**Found by** a CI run on busy CPUs.

| Failure | Cause | Fix |
|---|---|---|
| SIPp could not bind its control port | `find_free_port` probed a TCP port in the kernel's ephemeral range and released it. SIPp binds it for UDP, which another process had | It reserves a block outside that range until the process ends |
| A gateway test read RTP as a SIP message | A finished test's gateway kept sending to a released port, which a later test got | The tests' carrier sockets stay bound |

A first attempt reserved ports from 21,000, and failed far more often: a local cluster's RTP ports reach up to the ephemeral range.
