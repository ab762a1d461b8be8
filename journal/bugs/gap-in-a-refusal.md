# Words that were lost beside a refusal were not asked for

**Found by** the project's own list of limits. "No", a second of loss, and the caller heard only that the payout was cancelled.

**Cause.** Templates or an action answered the turn, and the agent's reply to the result has no gap in its input.

**Fix.** Such a turn counts like late words: the caller is asked to repeat after the result, or the next turn has `has_gap`. That covers an acknowledgement, `cancel_action` and any foreground action.
Setting `has_gap` in the result's step was rejected: an agent that checks it first would skip the result.

**Test.** `refusal_with_a_long_gap_is_followed_by_one_request_for_the_lost_words`.
