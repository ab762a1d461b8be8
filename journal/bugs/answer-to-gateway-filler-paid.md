# An answer to the gateway's filler released a payout

**Found by** an independent test on real processes, by a model, before any release. The log paused after "Do you approve?", the gateway said "Just a moment", and her "okay" was paid.

**Cause.** The log did not show the filler, so the request was still the last audio. A cancelled apology had the same hole.

**Fix.** The client reports each prompt of its own until a later frame is acknowledged, and the controller logs `PlayoutInterrupted`. That counts as other audio for consent, and as a fixed prompt
for the agent's confirmations. A gateway plays no filler while a controller of 0.2.0 runs. Marking the reply as having a gap was wrong: the claims agent accepts a confirmation despite one.

**Cost.** An answer that preceded the filler, but was not yet committed, may be asked for again.

**Not covered.** The benchmark's callers never answer a filler, and the history checker ignores fixed prompts before an approval.

**Tests.** `answer_to_the_clients_own_prompt_does_not_approve`, `turn_after_the_clients_prompt_answers_no_earlier_reply`, `interruption_that_a_controller_has_not_acknowledged_reaches_its_successor`.
