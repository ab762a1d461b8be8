# A payout on a policy that the caller rejected

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** "No sorry it's" and new digits became a phone note, and the old policy was paid. Real speech in noise showed the same.

**Cause.** Only listed phrases counted as objections to the read-back, "I would like the payout" counted as agreement, and nothing could reject a policy once its claim was open.

**Fix.** Any unknown turn after the read-back needs a plain yes. A similar or corrected number replaces the policy at any time, and a possible objection is asked about before the offer.

**Cost.** One more question after an unknown remark. Taking a leading "yes" as agreement failed on "yes apart from the start". The real-speech benchmark was not rerun.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
