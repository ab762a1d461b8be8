# "No thanks" and a hang-up cancelled a delayed payout

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The words answered "Is there anything else?". A refusal was stored, so no operator could pay.

**Cause.** The hang-up parked the payout, and any result of a payout made a "no" in the same step the answer to its offer.

**Fix.** A parked one does not. The payout stays parked.

**Test.** `farewell_neither_pauses_nor_cancels_a_delayed_payout` in `kiln-claims`.
