# An agent without tool workers still got calls

**Found by** an independent review of the extension interfaces, by a model.

**Symptom.** Calls were admitted although none of their tools could run.

**Cause.** Admission looked only at the agent's `reasoning` pool.

**Fix.** It requires capacity in every pool of the agent. The `tool` pool exists from its first worker or
request, so an agent without tools needs none.

**Cost.** Such calls are refused, including those that would need no tool.

**Test.** `agent_that_has_lost_its_tool_workers_takes_no_call` in `kiln-controller`.
