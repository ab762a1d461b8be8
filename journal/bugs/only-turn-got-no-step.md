# A call's only turn got no step after a prompt hang-up

**Found by** an independent test of the fixes, by a model. "Cancel my payout, my policy number is ..." and a hang-up left a delayed payout to be sent.

**Cause.** Only a plan can accept last words, and the call had none yet.

**Fix.** The turn is first given to the agent like a speculative one. If that plan accepts last words, the closing step runs. Otherwise nothing is committed.

**Cost.** One more `reasoning` request for such a call.

**Test.** `only_turn_of_a_call_reaches_only_an_agent_that_accepts_last_words`.
