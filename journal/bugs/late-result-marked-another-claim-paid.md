# A late result marked another claim as paid

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** After a slow payout, a claim on another policy was called paid and never offered.

**Cause.** A result always chose some claim, and a new policy erased the earlier claims.

**Fix.** Claims with a payout outlive a change of policy. A result is matched by its offer id or its action id, and is ignored if it matches nothing.

**Cost.** None.

**Test.** `agents/kiln-claims/tests/claims/late_results.rs`.
