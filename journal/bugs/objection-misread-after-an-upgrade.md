# An upgrade misread a caller's earlier objection

**Found by** `benches/upgrade_under_load.sh`, native, seed 9201: one of 239 calls was transferred. The second symptom was found by reading the cause.

**Symptoms.** A caller who had refused her offer, and heard that it was not paid, was transferred at her first turn on the new agent.
And a call with an objection in progress got the label `objection=none`, by which the executor decides that a call does not concern a deferred payout.

**Cause.** Version 3 never clears `has_objected`, and the migration took it for an objection in progress. It also left `scope` at its default, which says that she has spoken only numbers.

**Fix.** The flag transfers a call only if it has no claim of its own, or knows of an earlier call's. A sent or rejected payout keeps its state instead of transferring.
A migrated call counts as free speech, or as an objection if it had one.

**Tests.** `earlier_objection_is_transferred_unless_it_can_only_concern_this_calls_claim` and `objection_in_progress_is_transferred`.
