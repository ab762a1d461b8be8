# "Yes, and the other one too" closed the offer

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** Neither claim was paid, and the caller was not told.

**Cause.** The turn selected the other claim, which dropped the open offer.

**Fix.** After a "yes", the offer stays. Otherwise the caller hears that it has not been paid.

**Test.** `question_about_another_claim_does_not_close_an_offer_silently` in `kiln-claims`.
