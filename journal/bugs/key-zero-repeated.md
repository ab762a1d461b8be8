# Key 0 pressed twice did not transfer

**Found by** an independent test of the claims agent, by a model.

**Symptom.** The caller heard "I only have part of that number", and each further 0 extended it.

**Cause.** Only a turn of exactly one key transferred.

**Fix.** Up to five zeros transfer, also after a greeting or after earlier zeros.

**Cost.** None.

**Test.** `repeated_key_zero_transfers` in `kiln-claims`.
