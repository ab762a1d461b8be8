# A second number disowned the open claim

**Found by** an independent test of the fix for payouts on a rejected policy, by a model. That fix caused it.

**Symptom.** "Sorry the plumber's number is" and ten digits replaced the policy, and a claim on that number was paid.
A second policy erased the first claim.

**Cause.** Any "sorry" or "actually" before ten digits, or any similar number, counted as a correction.

**Fix.** Once a claim is open, only a similar number or "sorry my policy number is" corrects it, and nothing does after
"I have another claim". Another policy suspends the claim. Any other unnamed ten digits only make the agent ask
before the offer. Asking only after a bare number failed: "sorry I made a mistake it's" was then paid.

**Cost.** A return to the first policy's claim gets one question before its offer.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
