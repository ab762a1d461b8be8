# Part of a card number reached a note

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** Bare digits, followed by "that is my account number", were sent unredacted.

**Cause.** The fix in `reference-dropped-from-details.md` kept every abandoned number.

**Fix.** It is kept only directly after words that introduce a reference or an amount.

**Cost.** A bare reference without such words is dropped.

**Test.** `unexplained_digits_reach_no_note` in `kiln-claims`.
