# An objection at the end of a redial did not stop the waiting payout

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** "My account is closed" over a repeated offer, or "cancel the payment" beside a gap, was followed by a hang-up and the payout.

**Cause.** Only the paths that acted on an objection remembered it.

**Fix.** Every turn with the words of an objection sets one flag, which suspends each earlier payout, whatever else the turn does.

**Cost.** Such a payout needs an operator.

**Test.** `any_possible_objection_suspends_the_earlier_payout` in `kiln-claims`.
