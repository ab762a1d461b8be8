# An HTTP tool's failed payout was announced as paid

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** A 200 with the `status` FAILED, DECLINED, PENDING, canceled or failure gave "has been paid". A
201 with `"error": false` was reported as not done.

**Cause.** A case-sensitive list named the failures, and every other `status` was a success. Any `error` field
was a failure. A tool with only an `idempotency_key` counted as a read, so a proxy's 4xx after an applied
attempt was a rejection.

**Fix.** A write succeeds only with no `status` or a listed one, in any case, and an unknown one is parked.
`success: false`, `ok: false` and `errors` are failures, and an empty or false `error` is none. Either key
makes a tool a write.

**Cost.** A write whose endpoint reports success in another word is parked until `success_values` lists it. A
tool without any key is still taken to have no lasting effect, so its 4xx is a rejection even after an attempt
with an unknown outcome.

**Test.** `outcome_follows_the_body_in_any_spelling` in `kiln-language-model`.
