# The agent hung up in its farewell

## Found

An independent check of call histories under faults, by a model. Two calls under faults ended in mid-farewell.
They were not repeated; reading found two causes.

## Cause

The fourth ending of a call did not wait for its words, however long ago the others were. And a change of
gateway discarded the goodbye prompt, which [is now due until played](failed-transfer-not-reported.md).

## Fix

Only endings in consecutive turns count.

The fourth in a row at first still did not wait, because a recording never leaves time for a farewell. A higher limit only
moved the defect. That farewell now plays, and words over it end the call at once, so a caller who listens hears all of it.

## Tests

`farewell_plays_in_full_after_earlier_ones_were_withdrawn`, `fourth_farewell_in_a_row_plays_in_full`, `recording_that_repeats_for_ever_is_disconnected`.
