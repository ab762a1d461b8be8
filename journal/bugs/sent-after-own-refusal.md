# A call first sent a payout after its caller had refused it

**Found by** an independent test of the fixes, by a model. With the release in flight to a slow archive, the caller refused, and the payout was sent 6 to 55 s later.

**Cause.** A refusal that found the action's own release before it in the sequence counted as too late, although nothing had been sent.

**Fix.** The action is refused, and its release is [retracted](parked-with-a-stored-release.md). The reply to a release is also ignored while the caller's words are unjudged.

**Cost.** Words that begin before that reply delay the payout, and a hang-up over them parks it.

**Test.** `refusal_stops_an_unsent_action_whose_release_is_already_stored` and `withdrawal_during_a_slow_release_stops_the_payout_or_is_noted` in `kiln-call`.
