# A number in a turn hid its objection

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** "I've changed my mind, please call me on ..." left a waiting payout to be sent.

**Cause.** A turn with a dictated number was exempt from the search for unexplained words.

**Fix.** Only the words that introduce a number are exempt.

**Cost.** Unfamiliar words beside a number cost a question.

**Test.** `objection_beside_any_other_business_stops_a_delayed_payout` in `kiln-claims`.
