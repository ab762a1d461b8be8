# A Python step or tool that raised CancelledError sent no response

**Found by** an independent review of the extension interfaces, by a model.

**Symptom.** User code that awaited a cancelled task left its request unanswered until the controller's
timeout, which is 35 s for a tool.

**Cause.** `CancelledError` is no `Exception`, and the worker took each one for its own abort.

**Fix.** It is an abort only if the job's own task is being cancelled, and otherwise an error like any other.

**Cost.** None.

**Test.** `test_cancelled_error_of_user_code_gets_a_response`.
