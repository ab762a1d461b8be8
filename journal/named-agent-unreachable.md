# A named agent's calls stay on a controller that cannot reach it (open)

**Found by** an independent test of the fixes, by a model. One controller was cut from a named agent's workers. Its calls of that agent were transferred after 45 s, although two other controllers reached the agent.

**Cause.** A controller tells its clients only which of the default agent's stages it lacks.

**Not fixed.** Adding named agents to that mask was rejected on paper: it moves every call of the controller, so one small agent's outage, or a worker that dials only some controllers, would move the calls of all agents.
The fix needs a move of single calls.

**Test.** `known_issue_calls_leave_a_controller_that_has_lost_their_named_agent` in `kiln-controller`.
