# A long archive outage blocked a replica's recovery

**Found by** an independent test of the call log, by a model, from reading. A call's unarchived state and the list of calls were single messages.
About 80 minutes of one call exceed the limit of 64 MiB, at which the receiver closes the connection.

**Fix.** Longer replies are sent in fragments, up to the connection's queue of 512 MiB. Shorter ones are unchanged.

**Test.** `call_that_exceeds_the_message_limit_is_recovered_during_an_outage`.
