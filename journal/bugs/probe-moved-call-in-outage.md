# An outage of the carrier's signalling muted and dropped a working call

**Found by** an independent test of the gateways, by a model. It was a regression of the [carrier probe](lone-call-on-cut-off-gateway.md).

**Cause.** An unanswered probe moved the call, and a move needs the signalling that had failed.

**Fix.** If the owner works and has logged an unanswered probe, an invited gateway probes first, and declines without a response.

**Cost.** One round trip before such a move. A call that is still silent when the signalling returns may move once.

**Test.** `call_moves_after_a_failed_probe_only_to_a_gateway_whose_own_probe_is_answered`.
