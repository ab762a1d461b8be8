# An approver heard silence in the redial that she had to review

**Found by** an independent test of the operator's tools, by a model. The caller had said "my account number has changed, so please do not send the money".

**Cause.** Speech that may hide digits was audible to an approver only in the parked action's own call. Silencing named secrets made that common.

**Fix.** It is also audible in each call on which a parked action's execution depends.

**Cost.** An approver's recording needs a search of the parked actions.

**Test.** `approver_hears_the_untranscribed_speech_of_a_redial_while_it_needs_a_review`.
