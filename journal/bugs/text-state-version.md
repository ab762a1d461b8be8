# Text conversations migrated an agent's own state at every step

**Found by** a model that read the code for mistakes like those that the independent test found.

**Symptom.** In `kiln chat` and `kiln eval`, an agent with a `VERSION` above 0 had `migrate_state` applied
before each step after the first.

**Cause.** The conversation kept the plan's state but not its version.

**Fix.** It keeps both.

They also keep a business key unique without consent, as calls do (`business_key_is_unique_without_consent`).

**Cost.** None.

**Test.** `versioned_agent_does_not_migrate_its_own_state` in `kiln-text`.
