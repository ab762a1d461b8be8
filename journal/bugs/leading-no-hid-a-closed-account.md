# A leading "no" hid a closed account

**Found by** an independent test of payouts on a real cluster, by a model.

**Symptom.** "No my account is closed" caused no note and no transfer, and a later yes paid.

**Cause.** Any "no" within four words negated the statement.

**Fix.** A "no" that starts a turn or precedes a clause is an answer, and a negation must govern the statement. Because no grammar knows every wording, any other mention of the account or the policyholder blocks the offer until the caller confirms it (`agent/doubts.rs`).

**Cost.** One question before the offer after a harmless mention. An objection that names none of the subjects is only noted.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
