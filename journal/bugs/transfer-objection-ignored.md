# "No, don't transfer me" was ignored

**Found by** an independent test of the claims agent, by a model.

**Symptom.** Said at the start of the announcement, it got the announcement again and the transfer.

**Cause.** The platform joined it to the request, and the agent looked for an objection only at the start of a turn.

**Fix.** An objection after the request gets "Would you like to speak to a colleague?".

**Cost.** None.

**Test.** `objection_to_a_transfer_gets_a_question` in `kiln-claims`.
