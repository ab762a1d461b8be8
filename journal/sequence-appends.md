# Appending to a sequence without listings

## Problem
A payout makes three appends: its request, its release and its result. Each listed both collections and read every earlier
entry. The call repeated an append after 500 ms, so a slow store got each one three times.

## Options
| Option | Requests for a payout | Verdict |
|---|---|---|
| Only conditional writes of the entry and its copy | 6 | Rejected. If an entry was lost and its copy survives, the write takes its index, and a crash before the repair leaves the two in conflict |
| Cache sequences in the replica | 10 | Rejected. It needs an eviction rule, and a retry on another replica misses |
| The writer sends the entries of its last reply, and the replica probes the end | 10 | Chosen |

The probe looks for the copy at the next index, and in an empty sequence also for entry 1. Any hit, a failed conditional write
and a refusal whose age is needed fall back to the listings. The writer forgets its entries when a replica disconnects, which a restore requires.
Only if an entry and its copy are both lost can the probe miss a gap that a listing finds: when they are the entry after the known ones, or entry 1 is lost too.

An append is repeated after twice the moving average of earlier ones, at most 3 s, or at once if its replica misses three heartbeats.

## Result
Requests to `sequences/` and `copies/` for each of 7 or 8 payouts, against a mock of S3, one run each:

| Store | Before | After |
|---|---|---|
| No delay | 15, of which 6 listings | 10: 6 writes and 4 `HEAD`s |
| 200 ms a request | 46 | 14, because a writer's first append has no average yet |
| 100 ms, and 3% of requests stall | 29 | 12 |
