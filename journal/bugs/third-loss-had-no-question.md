# Of three losses in one turn, two shared a claim

**Found by** an independent test of the agents, by a model.

**Symptom.** Only the last got the question about a separate loss.

**Cause.** A description was split once, at its last boundary.

**Fix.** It is split at the first, and the rest is split again when its claim opens.

**Test.** `each_of_three_losses_in_one_turn_can_have_a_claim` in `kiln-claims`.
