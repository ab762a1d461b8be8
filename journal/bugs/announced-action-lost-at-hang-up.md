# A hang-up dropped an action that the agent had announced

**Found by** an independent test of the carriers and agents, by a model. The caller heard "I will open your claim" and hung up while the model was still writing the tool call. It never ran.

**Cause.** The line's end abandoned the streamed step, and only an agent that accepts last words got a closing step.

**Fix.** For any other agent, the closing step continues the abandoned one, from its input and its logged words. The first version did not if the caller had spoken since, which lost the action after "thanks, bye".
The agent now gets those words as it would after a barge-in, with `has_gap` if the hang-up cut them off.

**Test.** `announced_action_runs_after_a_hang_up_unless_the_caller_may_have_objected`.
