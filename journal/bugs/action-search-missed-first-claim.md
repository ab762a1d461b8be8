# A search of parked actions missed a call's first claim

**Found by** an independent test of the operator's tools, by a model. The caller had gone on to a second claim.

**Cause.** It compared only the call's last labels.

**Fix.** It also compares the replaced ones.

**Cost.** None.

**Test.** `action_is_found_by_a_label_that_its_call_replaced`.
