# `verify` reported an intact archive of 0.1.0 as damaged

Found by an independent test of the operator's tools, by a model. It named a missing marker for each parked call until
the first `actions list`, in 2 of 2 runs.

## Cause
It expected markers although the archive did not claim to have them all.

## Fix
It checks them only if `parked/complete` exists.

## Cost
None.

## Test
`archive_that_predates_parked_markers_is_not_reported_as_damaged`.
