# A phone number lost a digit

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "07700900123", "no it ends one two four" was stored as 0770090124. A pause after ten digits stored those alone.

**Cause.** Corrections assumed ten digits, and ten digits counted as a whole phone number.

**Fix.** A correction uses the number's own length. Digits that complete a national or +44 number extend the last one.

**Cost.** The claims system gets the short number first, and then the whole one.

**Test.** `phone_number_keeps_all_its_digits` in `kiln-claims`.
