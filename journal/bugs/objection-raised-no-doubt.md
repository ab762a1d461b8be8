# Everyday objections raised no doubt

**Found by** an independent test of the claims agent's fixes on a real cluster, by a model.

**Symptom.** "I'm ringing for mum" and "yes but pay it to the plumber" were paid on the next yes.

**Cause.** The rules needed listed words.

**Fix.** A conditional answer to the offer with unknown words is a doubt about the account, and the rules cover more forms. Other wording can still escape them.

**Cost.** One question after such an answer.

**Test.** `conversations/compound.toml` in `agents/kiln-claims`.
