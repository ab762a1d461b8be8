# The agent hung up in its farewell

## Found

An independent check of call histories under faults, by a model. Two calls under faults ended in mid-farewell.
They were not repeated; reading found two causes.

## Cause

The fourth ending of a call did not wait for its words, however long ago the others were. And a change of
gateway discarded the goodbye prompt, which [is now due until played](failed-transfer-not-reported.md).

## Fix

Only endings in consecutive turns count.

## Open

The fourth in a row still does not wait: `known_issue_fourth_farewell_in_a_row_plays_in_full`. A recording
never leaves time for a farewell, and `recording_that_repeats_for_ever_is_disconnected` requires the hang-up
by its seventh repetition. A limit of four also meets that, but only moves the defect to the fifth farewell, so it was not kept.

## Tests

`farewell_plays_in_full_after_earlier_ones_were_withdrawn`.
