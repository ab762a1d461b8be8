# A dismissal succeeded while an execution was in flight

**Found by** an independent test of the operator's tools, by a model. Both commands exited 0, and the payout was paid.

**Cause.** The sequence shows that a request was sent, but not whether its attempt has ended.

**Fix.** An execution holds a marker in the archive, and a dismissal is refused while there is one. Deleting it after every attempt was wrong: a controller's crash ends the command while the request is in flight.

**Cost.** Two more requests for each execution. One without an answer blocks dismissal for 2 minutes.

**Test.** `action_cannot_be_dismissed_while_an_execution_is_in_flight` and `action_cannot_be_dismissed_right_after_a_request_without_an_answer`.
