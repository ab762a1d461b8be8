# A redial in a claims outage needed no review

**Found by** an independent test of the operator's tools, by a model. From another telephone she cancelled the payout, and a plain `--execute` paid it.

**Cause.** Her lookup was parked, so the call had no `policy` label.

**Fix.** The index has a short hash of each argument of a parked action, and an execution searches those for the policy too.

**Cost.** About one unrelated argument in 17 million causes a needless review.

**Test.** `call_whose_lookup_of_the_policy_got_no_answer_needs_a_review`.
