# A transfer that rang for 90 s was hung up and logged as transferred

## Found

An independent test of the SIP gateway, by a model.

## Cause

The call gave its client 90 s to report any ending, and the gateway lets a transfer ring for 180 s.

## Fix

A transfer has 240 s, which outlasts the gateway's own timeouts.

## Tests

`transfer_may_ring_for_three_minutes`.
