# A dismissal succeeded while an execution was in flight

**Found by** an independent test of the operator's tools, by a model. Both commands exited 0, and the payout was paid.

**Cause.** The sequence shows that a request was sent, but not whether its attempt has ended.

**Fix.** An execution holds a marker in the archive, and a dismissal is refused while there is one. Refusing by the release's age alone would also delay the usual dismissal after a failed attempt.

**Cost.** Two more requests for each execution. An interrupted one blocks dismissal for 5 minutes.

**Test.** `action_cannot_be_dismissed_while_an_execution_is_in_flight`.
