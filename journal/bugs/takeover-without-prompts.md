# A restarted controller dropped a named agent's greeting

**Found by** an independent test of the clients, by a model. After all controllers were killed, 5 of 6 callers never heard the rest of the greeting, with its recording notice.

**Cause.** The controller took the calls over before it had synthesized that agent's prompts, and the call skipped the empty prompt.

**Fix.** The prompt stays pending until it has audio or the caller speaks. Refusing the takeover would drop the calls of an agent whose workers stay away.

**Test.** `greeting_waits_until_the_new_owner_has_the_prompts`.
