# "Cancel it?" confirmed a cancellation

**Found by** an independent test of the fixes to the claims agent, by a model.

**Cause.** An agent's transcript has no question mark.

**Fix.** A bare "cancel it", or the question's own last words, no longer confirm.

**Open.** "Yes?" still does. The mark arrives with the final transcript, so adding it to the step's input would void the speculative reply to every question.

**Tests.** `payout_is_suspended_while_the_agent_asks_about_its_cancellation`, `known_issue_yes_with_a_question_mark_confirms_no_cancellation`.
