# Every turn got "One moment"

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** After a question about an undescribed second loss, the agent waited for a lookup that it had never sent.

**Cause.** An open question was taken for a running lookup.

**Fix.** The state tracks the lookup, and each reply sends one if a question needs it.

**Cost.** None.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
