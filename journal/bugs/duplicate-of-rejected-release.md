# An approval was dropped as the duplicate of a release that then failed

## Found

An independent test of the core, by a model, saw it once. A redial approved while the first call's payout was
slow. That payout was rejected, and the claim ended neither paid nor parked.

## Cause

Any release that might still take effect made a later one a `DUPLICATE`, which is final.

## Fix

Only a stored success does. Otherwise the call repeats its append: it pays after a rejection, and parks the
action if the other has no outcome in 60 s.

## Cost

Such a caller hears fillers or "I cannot confirm that yet" instead of "That had already been requested".

## Tests

`approval_beside_an_unfinished_release_follows_its_outcome`.
