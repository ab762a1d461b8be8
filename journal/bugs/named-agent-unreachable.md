# A named agent's calls stayed on a controller that could not reach it

**Found by** an independent test of the fixes, by a model. One controller was cut from a named agent's workers. Its calls of that agent were transferred after 45 s, although two other controllers reached the agent.

**Cause.** A controller told its clients only which of the default agent's stages it lacked.

**Fix.** Each controller reports the named agents that it reaches, and clients return the union. A controller releases the calls of an agent that only others reach.
Adding named agents to the mask of stages was rejected on paper: one small agent's outage would move the calls of all agents.

**Cost.** Two optional fields in the ingest protocol. The client draws the next controller at random, so a call may move more than once. After a hang-up a call has no client, and its actions wait for the workers' return.

**Test.** `only_the_calls_of_a_lost_named_agent_leave_and_only_if_another_controller_reaches_it` in `kiln-controller`.
