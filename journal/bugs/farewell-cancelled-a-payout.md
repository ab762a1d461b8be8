# "No thanks" and a hang-up cancelled a delayed payout

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The words answered "Is there anything else?". A refusal was stored, so no operator could pay.

**Cause.** The hang-up parked the payout, and any result of a payout made a "no" in the same step the answer to its offer. The operator's evidence also took every later "no" for a refusal.

**Fix.** A parked one does not. The payout stays parked, and an operator can execute it after reviewing the audio. A "no" to a question that paused it still refuses.

**Test.** `farewell_neither_pauses_nor_cancels_a_delayed_payout` in `kiln-claims`, and `no_to_a_later_question_does_not_prevent_execution` in `kiln-admin`.
