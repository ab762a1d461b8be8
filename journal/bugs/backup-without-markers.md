# A backup of a busy archive failed `archive verify`

Found by an independent test of the operator's tools, by a model. A payout was parked between the first two copy commands,
and `verify --offline` reported its marker as missing.

## Cause
The copy had the call's manifest and `parked/complete`, but not the call's marker.

## Fix
The procedure leaves out `parked/complete`, so a restored archive rebuilds its markers.

## Cost
The first `actions list` after a restore reads all manifests.

## Test
None in CI: the commands are in the operator's script.
