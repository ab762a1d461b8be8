# Valid responses of the claims system were rejected

**Found by** an independent test of the connectors, by a model.

**Symptom.** An amount of `2400.0` or a non-ASCII `claim_id` transferred the call, and a reference of `7.0` left a payment unconfirmed.

**Cause.** JSON Schema counts whole floats as integers, and serde does not. `claim_id` had the limits of a header value, although it is never one.

**Fix.** Validation converts whole floats below 2^53, and accepts any `claim_id` of up to 255 bytes without control characters.

**Cost.** None. The JSON parser rounds a reference beyond 64 bits, so its digits are read from the body's text: `reference_beyond_64_bits_keeps_its_digits`. That changes the type of `Payment::reference`.

**Test.** `whole_floats_and_any_claim_id_are_valid`.
