# A waiting payout was sent after a short redial that objected

**Found by** a model's review of the claims agent.

**Symptom.** The payout was sent if the redial ended with its policy number, ended at once on a policy with three unpaid claims, or withdrew in unknown words before the
number, beside a word about the loss, over a repeated offer or in its last words.

**Cause.** A plan has one refusal, and a call had one step after the line closed. Only one of the agent's paths looked for an unexplained withdrawal.

**Fix.** A closing step with a refusal or a lookup can request another, up to 32. They do not wait for the archive. Any turn that refers to the payment or the approval in unexplained words puts the payout in question.

At first a caller's name beside "my claim", or "I'm chasing the payout I approved", counted as such words. An independent test parked payouts with them.

A list of refusals in one plan was rejected: it changes the log's format, and would not help with the lookup.

**Cost.** More redials on a policy with an unpaid claim get the read-back and "you still want your earlier claim to be paid" as questions.

**Open.** A redial that ends without a whole policy number names no claim, and the claims API cannot search by telephone.

**Tests.** `hang_up_before_the_policy_lookup_suspends_the_earlier_payout`, `hang_up_before_the_answer_suspends_three_earlier_payouts` and
`withdrawal_in_unknown_words_suspends_the_earlier_payout_at_any_point` in `kiln-claims`; `closing_step_can_request_a_bounded_number_of_further_ones` in `kiln-call`.
