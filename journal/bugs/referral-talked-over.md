# A caller who kept talking never heard 999

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "I can smell gas ... it's really strong" interrupted the referral, and got "I am adding those details".

**Cause.** The referral counted as said once it was planned.

**Fix.** Until "999" has played, the reply to each turn starts with "Please call 999 now".

**Cost.** A request in such a turn must be repeated.

**Test.** `referral_is_repeated_until_the_caller_has_heard_999` in `kiln-claims`.
