# A batch's report showed an approver an account number

**Found by** an independent test of the operator's tools, by a model. It was in the claims system's rejection.

**Cause.** The report quoted the tool's result without the call's mask.

**Fix.** It takes the result from the action as the operator's role may see it.

**Cost.** One more read for each rejection.

**Test.** `batch_report_masks_a_rejection_for_an_approver`.
