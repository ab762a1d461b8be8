# A restore undid the erasure of a call with a parked payout

**Found by** an independent test of the operator's tools, by a model. A redial had resolved the payout, and the restore lost that.

**Cause.** The repetition spared calls with a parked action, as a request does.

**Fix.** Only a request checks that.

**Cost.** The action is listed without evidence, and can only be dismissed.

**Test.** `call_is_erased_again_although_the_restore_has_lost_the_refusal_of_its_payout`.
