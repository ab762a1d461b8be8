# "My wife says the policy is ..." was paid on the first policy

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The corrected number became a detail, and no question followed.

**Cause.** The fix in `other-party-policy-adopted.md` raised no doubt if the turn mentioned any other person.

**Fix.** Every other policy number raises it.

**Cost.** A question after another party's number.

**Test.** `policy_number_that_somebody_quotes_gets_a_question` in `kiln-claims`.
