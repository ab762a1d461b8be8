# An old refusal blocked the operator after an outage

**Found by** the project's own list of limits. A caller who had once refused approved in an archive outage and hung up in the hold. No operator could execute the parked action.

**Cause.** Parking abandoned the unstored request, so nothing ordered the approval after the refusal.

**Fix.** A parked action still stores its request, and the refusals' ages decide as they do for a release.

**Cost.** Such a call stays open, and its closing step waits, until the archive returns. Its notification does not wait.

**Test.** `only_an_old_refusal_precedes_an_approval_that_is_parked_in_an_outage`.
