# A redial's description was lost at a hang-up

**Found by** an independent test of the core, by a model.

**Symptom.** If the call ended before `open_claim` answered, no note had the words.

**Cause.** Only the result's step built the note.

**Fix.** The description is a closing note until the claim is open, and after a failure.

**Cost.** A redundant note if the claim was new.

**Test.** `agents/kiln-claims/tests/claims/late_results.rs`.
