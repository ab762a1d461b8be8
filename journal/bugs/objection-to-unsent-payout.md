# A payout that waited for the archive ignored an objection

## Found

An independent test of payouts, by a model. With the archive down and the hold complete, the caller said "my
account is closed", and was paid when it returned.

## Cause

The evidence ends with the agent's next step, and the claims agent took the payout for sent. Even an agent
that cancelled could lose: the call kept asking for the release while the caller was speaking.

## Fix

`cancel_action` marks every unsent action of its business key as refused, and both results reach one step. The
call asks for no release while it has a sound, words or a turn without a plan. If the line closes then, the
action is parked.

Treating any words as a withdrawal was rejected, because a caller talks on during an outage. The grammar
cannot judge the last words either: "no thanks" answers "Anything else?".

## Cost

A caller who hangs up directly after harmless words, while the release is not stored, is parked instead of
paid. A release that a replica already has can still precede the refusal, and the caller is then told so.

## Tests

`release_waits_until_the_agent_has_judged_the_last_words`,
`hang_up_after_words_that_no_step_judged_parks_an_unstored_release`.
