# A carrier's hold hid the amount or a word of the answer

**Found by** an independent test of the SIP gateway, by a model. One lost re-INVITE or ACK made the signalling of a hold 500 ms late. The caller missed the
amount, or "don't go ahead" lost its first word, and the payout ran in 3 of 3 calls each.

**Cause.** Consent had no rule for a hold, and counted the audio on both sides of it as complete.

**Fix.** A hold that starts between the terms and the release counts as a loss of the agent's audio, so the request is repeated. Either loss now also skips the rest of the question.

**Cost.** A caller who holds after the offer hears it again.

**Test.** `carrier_hold_repeats_the_request_once_the_terms_have_begun` in `kiln-call`.
