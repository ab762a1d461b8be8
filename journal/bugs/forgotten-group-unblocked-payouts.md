# Giving up a log group made parked payouts executable unchecked

**Found by** an independent test of the operator's tools, by a model. The group's lost calls may have held a refusal.

**Cause.** Only a restore and an erasure recorded such a loss.

**Fix.** `forget-group` records it too.

**Cost.** Earlier parked actions then need `--verified-unapplied`.

**Test.** `payout_needs_verification_after_a_log_group_is_forgotten`.
