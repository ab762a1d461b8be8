# The client gave up at the end of a survivable outage

**Found by** a review of the checks, by a model. Calls must survive 10 s without a controller, and the client's timeout was exactly 10 s, which left no time for the failover.

**Fix.** The default is 12 s. **Cost.** A call that is lost ends 2 s later. **Test.** `call_without_a_quorum_waits_for_the_resume_timeout`, whose outage is now the full 10 s.
