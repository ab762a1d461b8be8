# "Cancel it?" confirmed a cancellation

**Found by** an independent test of the fixes to the claims agent, by a model.

**Cause.** An agent's transcript has no question mark.

**Fix.** A turn with `is_question`, a bare "cancel it", or the question's own last words, no longer confirm.

**Tests.** `payout_is_suspended_while_the_agent_asks_about_its_cancellation`, `yes_with_a_question_mark_confirms_no_cancellation`.
