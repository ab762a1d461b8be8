# A move left a SIP call without redundancy

**Found by** an independent test of the connectors, by a model. After a drain, the next gateway's death lost speech despite SIPREC.

**Cause.** A call moves to its copy's gateway first, and nothing told the carrier that the copy was then useless.

**Fix.** The gateway ends that recording session once the call has had 2 s of audio there, so the carrier starts another.

**Cost.** The call is unprotected until then.

**Test.** `recording_session_ends_once_its_gateway_owns_the_call`.
