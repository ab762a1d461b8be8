# A crime reference reached no note

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "My bike was stolen the crime reference is 4455667" was stored without its digits, and so was a bare reference or amount.

**Cause.** The agent kept the words around a number, and assumed that the number was a policy or a phone number.

**Fix.** A turn with a reference is kept whole as a detail. So is an incomplete number that the caller does not continue, unless the call has a doubt, such as about the account.

**Cost.** Digits of an account that the caller never introduces as such can reach a note.

**Test.** `reference_or_amount_reaches_a_note` in `kiln-claims`.
