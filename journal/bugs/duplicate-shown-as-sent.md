# A duplicate action without consent was shown as sent

Found by a model's reading of the code. Its `is_sent` was true although the sequence had stopped it.

## Cause
An action without a hold counted as sent from its commit.

## Fix
A `DUPLICATE` result clears the flag. Treating every such action as held until its release was rejected, because 0.2.0
sent them without logging one, and its parked ones would have looked unsent.

## Cost
One that is parked before its release is shown as `outcome_unknown`.

## Test
`duplicate_of_an_action_without_consent_is_not_shown_as_sent`.
