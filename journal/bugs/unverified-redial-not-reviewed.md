# A redial in a claims outage needed no review

**Found by** an independent test of the operator's tools, by a model. From another telephone she cancelled the payout, and a plain `--execute` paid it.

**Cause.** Her lookup had no answer, so the call had no `policy` label.

**Fix.** A call's summary has a short hash of each policy in its actions' arguments, or without one, of the numbers that the caller said. An execution searches those too. A first fix covered only parked lookups, and a second test paid during the hour of retries.

**Cost.** About one unrelated call in 17 million causes a needless review.

**Test.** `call_whose_lookup_of_the_policy_got_no_answer_needs_a_review`, `open_call_whose_lookup_of_the_policy_is_being_retried_needs_a_review` and `call_that_ended_before_the_lookup_of_its_spoken_policy_needs_a_review`.
