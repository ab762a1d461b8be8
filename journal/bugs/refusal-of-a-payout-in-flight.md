# A refusal of a payout in flight never reached the agent

## Found

An independent test of the carriers, by a model. "No stop" after the release and before the claims system's answer got
"One moment, please" and then the payment's reference. There was no note and no word about the objection.

## Cause

Until the result, a template answered every turn that the grammar classifies. A refusal's words were kept for the agent
only while the refusal could still be stored.

## Fix

Once the action is sent, a refusal goes to the agent like any other words. The claims agent notes it and asks for a
cancellation, so the caller hears that the payment had already been requested. It then looks up the claim, and may
state the payment a second time.

## Open

If a slow release overtakes a refusal, the agent receives the words with the result. The claims agent notes them only
if they have a reason.

## Tests

`withdrawal_while_the_payout_is_in_flight_is_answered_and_noted`, and
`known_issue_withdrawal_that_a_slow_release_overtakes_is_noted`.
