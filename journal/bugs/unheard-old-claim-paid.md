# A redial about a new loss paid the old claim

**Found by** an independent test of the claims agent, by a model.

**Symptom.** A caller reported a stolen bike, asked for the payout over "Your claim is already open", and was paid for her kitchen.

**Cause.** An unheard description was not repeated, and her request closed the question about a separate loss.

**Fix.** If she has not heard an earlier claim's description and her loss differs, the agent asks whether she means it. An offer names its claim after any unassigned loss.

**Cost.** A question or a sentence in those calls.

**Test.** `claim_is_named_before_its_offer_if_the_caller_may_mean_another_loss` in `kiln-claims`.
