# "A new claim" opened none

**Found by** an independent test of the claims agent, by a model.

**Symptom.** After a payout, "I want to make a new claim" became a detail, and "what is the status of the garage" got "has been paid".

**Cause.** The grammar lacked that request, and an answer named its claim only after a loss with another known cause.

**Fix.** The request announces a further claim. An answer names its claim whenever the question has an item that no claim has.

**Cost.** A longer answer to such questions.

**Test.** `answer_about_another_item_names_the_claim` in `kiln-claims`.
