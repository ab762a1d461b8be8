# A caller's last words were lost at a hang-up

**Found by** an independent test of the call's fixes, by a model. While the claims system had the payout, the caller said "no my account is
closed" and hung up within about a second. The audio was logged, but there was no transcript and no note. Any other last words, such as a detail
or an objection after the payment, were lost in the same way. A bare "no stop" that a slow release overtook reached the agent, but got no note.

**Cause.** A sound that a hang-up cut off was transcribed only as evidence for an unsent action, and only a refusal started a step after the line had closed.

**Fix.** Every call waits for its last transcript. Words that no plan has answered start the closing step if the outcome of a request for consent is
unreported, or if the agent has asked for them, as the claims agent does. The step has `has_gap`, so the claims agent notes the words and stores a refusal, but opens no claim.

Running that step for every agent was rejected: it may have no result, and an existing agent could act on a fragment.

**Cost.** One more `asr` final and one `reasoning` request for such a call. If those stages are down, its closing actions wait for 10 s and `reply_timeout_ms`.

**Tests.** `last_words_reach_the_agent_once_whenever_the_caller_hangs_up`, `last_words_are_transcribed_even_if_they_start_no_step`,
`last_words_are_noted_once_whenever_the_caller_hangs_up` and `withdrawal_during_a_slow_release_stops_the_payout_or_is_noted` in `kiln-call`.
