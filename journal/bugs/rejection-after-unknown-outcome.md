# An HTTP tool reported "not done" after an attempt that may have been applied

**Found by** a model's review of the [previous fix](http-tool-outcome.md). A tool without a key timed out, and its retry got a 4xx, perhaps from a proxy.

**Cause.** A tool does not know whether an attempt is the first, and could only claim that the whole action had no effect.

**Fix.** `ToolOutcome::AttemptRejected` claims that for one attempt. The call parks the action if an attempt has failed or an earlier owner had it, and an
operator's execution leaves it parked.

**Cost.** A read whose retry gets a 404 is parked, unless `rejection_statuses` lists that status.

**Tests.** `rejection_of_one_attempt_settles_only_an_action_without_an_earlier_attempt` in `kiln-call`, `tool_routing.rs` in `kiln-admin`, and
`outcome_follows_the_body_in_any_spelling`.
