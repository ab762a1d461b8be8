# "Yes, I approve it now" became a detail

**Found by** a model's conversations with the claims agent.

**Symptom.** After "not yet", the caller accepted, heard "Thank you, I am adding those details", and was not paid.

**Cause.** Only a request for the payout led to an offer.

**Fix.** An acceptance after an offer, or on a redial, gets the offer again. It must end the turn: a first version took "I'll have it looked at" for one.

**Test.** `approval_after_a_refusal_gets_the_offer_again` in `kiln-claims`.
