# Twilio's copy hid the loss of the first keys

**Found by** an independent test of the connectors, by a model: `2500#` was committed as `500#` without a gap.

**Cause.** A change of source was a gap only if a key had already been logged.

**Fix.** It is also one for typed input that starts within 2 s after it.

**Cost.** The same applies to a SIPREC copy, which has the keys.

**Test.** `keys_directly_after_a_copy_fed_the_log_have_a_gap` in `kiln-call`.
