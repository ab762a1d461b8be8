# A stale status followed a payout

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** "Your claim has an offer" was repeated after the payment.

**Cause.** An approval clears the replies that the agent is told of, so a sentence before the offer looked unheard.

**Fix.** After an offer, such a sentence is repeated only if a reported reply has it.

**Test.** `statement_before_an_approved_offer_is_not_repeated` in `kiln-claims`.
