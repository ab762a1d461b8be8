# The payment reference was not repeated

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "Pardon" after a payout got "Of course. Is there anything else?".

**Cause.** The agent repeated only its own statements, and the platform says a payout's outcome.

**Fix.** A request to repeat includes the outcome that the caller has just heard. A question about the reference reads the claim.

**Cost.** None.

**Test.** `payment_reference_is_repeated_on_request` in `kiln-claims`.
