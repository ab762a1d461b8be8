# A batch paid approvals whose line had failed

**Found by** a review of the documents, by a model. One page allowed only the caller's hang-up as a defect, and the API's document and the code any ending.

**Cause.** The evidence ignored why the line closed. A caller whose line fails in the hold may withdraw unheard.

**Fix.** Any other ending needs `--reviewed-audio`, and is left out of a batch.

**Cost.** After an outage, each dropped call's payout needs its own decision.

**Test.** `approval_needs_a_review_unless_the_caller_ended_the_call`.
