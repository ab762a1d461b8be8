# Content beside a request was dropped

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** A detail, a phone number or a loss never reached the claims system if its turn also had a goodbye, a question, a refusal or a transfer.

**Cause.** The first rule that matched returned early.

**Fix.** Content is applied before the request, and any word outside a known request makes the turn a detail.

**Cost.** More notes, sent in the existing batch.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
