# "Hold on" was ignored beside a result

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "Hold on" over the greeting or during a lookup got three reprompts and a hang-up.

**Cause.** The request applied only to a reply that had nothing else to say.

**Fix.** The state keeps the request until the caller's next turn, and each reply until then has the long wait.

**Cost.** None.

**Test.** `request_for_time_outlasts_a_result_and_a_repetition` in `kiln-claims`.
