# A tool's result kept the caller's words after an erasure

**Found by** an independent test of the operator's tools, by a model. An operator had executed a parked `open_claim`, whose result quotes the loss.

**Cause.** The result was in the sequence and in every host's safeguards. The tombstone also dropped the action, and so the way to its audit record.

**Fix.** Erasure and retention empty such results, and safeguards never hold them. The tombstone keeps the tool's name, unless the action has a business key, which may identify the caller.

**Cost.** After a restore, such an audit record lacks its result.

**Test.** `erasure_removes_the_tool_result_of_a_resolved_action_and_keeps_its_audit_record`.
