# A request for a transfer was dropped

**Found by** an independent test of the claims agent's fixes on a real cluster, by a model.

**Symptom.** Key 0 soon after a refusal became a note. "Okay thanks bye" over the announcement hung up.

**Cause.** The words of a refusal had no test for the key, and a goodbye replaced the interrupted transfer.

**Fix.** Both transfer. After a possible objection the agent asks.

**Cost.** None.

**Test.** `tests/claims/objections.rs` in `agents/kiln-claims`.
