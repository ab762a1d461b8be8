# An agent without a way to cancel paid after "do not pay it"

**Found by** an independent test of the carriers and agents, by a model. In an archive outage, the caller called off a payout after hearing that it was delayed. It was sent when the archive returned.

**Cause.** Once the agent has spoken again, a "no" may answer another question, so only the agent judged the words. Most agents never cancel or pause.

**Fix.** The grammar's `cancellation` phrases refuse whatever the question. One parks an unsent action, unless the plan cancels or the agent has paused that release.
Using every refusal was rejected: "no thanks" to "Anything else?" would park most delayed payouts.

**Limit.** Other objections, such as "that account is closed", still need the agent.

**Tests.** `cancellation_that_the_agent_ignores_parks_an_unsent_action`, `later_refusal_of_the_same_call_follows_a_parked_request`.
