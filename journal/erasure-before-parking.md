# An erasure removed a withdrawal before its payout was parked

**Found by** an independent test of the operator's tools, by a model. A call was still retrying its payout in a claims outage when the redial that cancelled it was erased. The payout was then parked, and `--execute` paid.

**Cause.** Only parked actions protected the calls that may forbid them. **Fix.** So do the held and running actions of live calls that share the caller or a label.

**Cost.** An erasure lists the live calls. **Test.** The finder's script, on a cluster. The admin tests have no live calls, so CI has none.
