# A confirmed second loss was not opened

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** "Yes it happened last week" opened no claim. Two losses in one turn made one claim.

**Cause.** Only a whole-turn yes was an answer, and a description was never split.

**Fix.** A leading yes or no answers, and the rest of the turn is applied. An unclear turn gets the question once more. A description with two causes is split, and the agent asks about the second.

**Cost.** One more question in some calls.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
