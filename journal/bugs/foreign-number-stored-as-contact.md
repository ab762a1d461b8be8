# Somebody else's phone became the contact number

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** "The plumber's number is ..." and "don't call me on ..." sent a `contact_number` note.

**Cause.** Any word about a phone made the digits the caller's.

**Fix.** After another party, a negation or "old", the whole turn is a detail. "Call me on my wife's mobile" and an incomplete number are exempt: a first version lost the second half of one.

**Open.** Another party's number is still the contact number if its digits span two turns, or its owner is in unknown words: `known_issue_foreign_number_in_two_turns_is_no_contact_number`.

**Test.** `only_the_callers_current_phone_is_a_contact_number` in `kiln-claims`.
