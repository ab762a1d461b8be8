# An emergency or a leading answer hid a refusal

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** "Cancel the payout, I can smell gas" and "no, and scrap what I agreed to" left a waiting payout to be sent.

**Cause.** Both kinds of turn were exempt from the search for unexplained words, and an emergency skipped the refusal.

**Fix.** While a payout is unsent, an answer is judged like any turn. Beside an emergency, a refusal cancels it, and another mention of it pauses it.

**Test.** `objection_beside_any_other_business_stops_a_delayed_payout` in `kiln-claims`.
