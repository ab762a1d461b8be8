# An erasure removed a withdrawal before its payout was parked

**Found by** an independent test of the operator's tools, by a model. A call was still retrying its payout in a claims outage when the redial that cancelled it was erased. The payout was then parked, and `--execute` paid.

**Cause.** Only parked actions protected the calls that may forbid them. **Fix.** So do the held and running actions of live calls that share the caller or a label. An erasure cannot read an unreachable log group, so it records that, and that group's actions of the time need `--verified-unapplied`. Refusing the erasure instead was tried and dropped: one lost group stopped all retention.

**Cost.** An erasure lists the live calls. **Test.** `redial_is_not_erased_while_the_callers_payout_has_yet_to_be_parked` and `payout_of_an_unreachable_log_group_needs_a_verification_after_a_later_call_was_erased`.
