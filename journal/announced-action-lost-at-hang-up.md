# A hang-up dropped an action that the agent had announced

**Found by** an independent test of the carriers and agents, by a model. The caller heard "I will open your claim" and hung up while the model was still writing the tool call. It never ran.

**Cause.** The line's end abandoned the streamed step, and only an agent that accepts last words got a closing step.

**Fix.** For any other agent, the closing step continues the abandoned one, from its input and its logged words. It does not if the caller has spoken since, because those words may object.

**Test.** `announced_action_runs_after_a_hang_up_unless_the_caller_has_spoken_again`.
