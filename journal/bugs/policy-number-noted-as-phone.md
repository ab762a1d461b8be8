# A repeated policy number became a phone number

**Found by** the seeded test `random_callers_lose_no_detail_transfer_or_objection`.

**Symptom.** With a claim open, the same ten digits got "I am noting the number ending ...".

**Cause.** Any bare number was a phone number once a claim was open.

**Fix.** The call's own policy number is recognized as that.

**Cost.** None.

**Test.** `repeated_policy_number_is_no_phone_number` in `kiln-claims`.
