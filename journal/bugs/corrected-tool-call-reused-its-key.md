# A corrected tool call got the first call's result

**Found by** an independent test of the language-model agent, by a model. After "sorry, make that Tuesday" the caller heard that Tuesday was booked, and the visit stayed on Monday. A
valid amount got the stored rejection of an earlier one.

**Cause.** The idempotency key did not depend on the model's arguments, and the endpoint replayed its result.

**Fix.** With consent, the key ends in a hash of the arguments, and the sequence allows one effect. Without consent, the agent refuses the second request and tells the model why.

A hash for every write was rejected. Release 0.2.0 stored no sequence for those, so a new key would repeat an old effect, and a redial could no longer read the first result.

**Open.** Across calls, a write without consent relies on the endpoint's 422 for a key with other arguments.

**Test.** `key_is_not_reused_with_other_arguments` in `kiln-language-model`.
