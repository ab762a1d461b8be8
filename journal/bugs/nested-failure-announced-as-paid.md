# A failed HTTP payout was announced as paid

**Found by** an independent test of the language-model agent, by a model. The endpoint answered 200 with `{"payout":{"status":"failed"}}` or `{"Status":"FAILED"}`.

**Cause.** Only a lower-case top-level `status` was read, and its absence meant success, even with `success_values`.

**Fix.** Without a specific top-level status, every field counts, in any spelling. Any sign of failure parks the action.

**Failed attempt.** At first the outermost statuses decided, and one success among them was enough. A second test outvoted a held payout with `kyc_status`, and parked a paid one with `email_status`.

**Cost.** A successful response with an unrelated failure word or `state` is parked.

**Test.** `outcome_follows_the_body_in_any_spelling` in `kiln-language-model`.
