# A refusal was reported as a requested payment

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** With the archive down, a caller who only refused heard "I had already requested that payment".

**Cause.** Payouts and cancellations shared their states.

**Fix.** Cancellations have their own two states.

**Cost.** None.

**Test.** `agents/kiln-claims/tests/claims/objections.rs`.
