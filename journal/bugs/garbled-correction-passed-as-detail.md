# A garbled correction passed for a detail

**Found by** the benchmark with real speech, and then a seeded test.

**Symptom.** With real speech in noise, a corrected policy number was not recognized, and the first policy was paid.

**Cause.** Digits among known words, or beside a word such as "floor" for "four", raised no doubt.

**Fix.** After unrecognized words, or three stray digits or homophones, the offer starts with the policy number. Part of a garbled number no longer replaces the last digits. The benchmark with real speech was not rerun.

**Cost.** A longer offer in those calls.

**Test.** `randomly_garbled_correction_gets_the_number_again_before_an_offer` in `kiln-claims`.
