# Callers who answered only by `INFO` were moved

**Found by** an independent test of the carriers, by a model. On a trunk without comfort noise or RTCP, all of a gateway's callers
approved by key. The calls moved, which voided the requests, and 4 of 6 ended unpaid.

**Cause.** A gateway that gets no RTP on any call reports that it does not hear the carrier.

**Fix.** An `INFO` key counts as the carrier's input too.

**Cost.** Such keys delay the detection of a failure of the RTP path alone.

**Test.** `info_key_shows_that_the_gateway_hears_the_carrier`.
