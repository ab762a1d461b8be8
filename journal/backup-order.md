# A slow backup named manifests that it lacked

Found by a model's reading of the code. Not reproduced; it needs a large archive. Listings after a restore would exit
1.

## Cause
The documented command copied `calls/` before `streams/` and `parked/`, which name its objects.

## Fix
The procedure copies those two first. The copy may then have a manifest without its marker, so a detected restore
makes the next listing rebuild the markers.

## Cost
A third command.

## Test
None: the order is in the operator's script.
