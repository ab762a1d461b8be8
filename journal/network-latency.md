# The latency goal on a real network

## Problem

On separate machines each hop has a round trip of about 10 ms at p50 and 20 ms at p90. p90 was 753 ms
for `peak` and 840 ms for the storm, against 678 and 705 ms on loopback.

The kernel had no netem, so two stand-ins were built (fb1ebc6). Both redraw each flow's lognormal delay
every 20 ms and keep its order. One is a TUN delay line under a real `sip` run of 1,500 calls (7,500
turns). The other is the simulator with the real scheduler, 1,270 calls and 99 workers (12,000 turns).
Its sampling error is about 0.3 points of late turns, or 10 ms of the storm's p90.

I expected to subtract the path's delay from the wait. That helps only replies that are ready. 6% of
turns get a long wait, 0.5% have noise and 0.4% are cut off, so the pipeline may make 3% late, and in
the storm it made over 5% late. Nearly all were in `reasoning`'s tail, whose hedges went to guesses.

## Changes

Simulated storm. Each row compares runs with the same seed.

| Change | Over 750 ms | p90 ms | Kept |
|---|---|---|---|
| Abort the attempt when a low score lengthens the wait | 15.6 to 13.2% | 802 to 795 | Yes |
| Hedge the first `tts` clause by its deadline | 13.2 to 11.9% | 795 to 776 | Yes |
| Wait 630 ms, not 660, and a hedge budget of 1, not 0.5 | 11.9 to 11.0% | 776 to 773 | Yes |
| A late score does not restart the attempt, and deadlines have 40 ms of tolerance | 10.8 to 10.5% | 775 to 762 | Yes |
| No hedge before promotion, and a second hedge for `reasoning` | 9.5 to 8.7% | 738 to 722 | Yes |
| Hedge up to a utilization of 1.05, not 0.9, and speculate up to 0.95 (two seeds) | 10.2 to 9.5%; 9.5 to 9.2% | 754 to 737; 737 to 732 | Hedges, up to 1 |
| Give result steps the slack of the audio ahead of them | 11.0 to 11.0% | 773 to 772 | No |
| A second `asr` stream after 130 ms, not 240 | 10.8 to 11.4% | 775 to 784 | No |

The first three together took `peak` from 734 to 694 ms. In `peak` the final rules send 0.54 hedges for
each `reasoning` request instead of 0.50, and 0.15 for each `tts` request instead of 0.09.

## Cut-offs

There was less slack than the published 0.38% suggests. `measure_policy`, seed 121, 108,000 turns a row:

| Base wait | `min_confidence` | Longest wait | Over 700 ms | Cut-offs |
|---|---|---|---|---|
| 660 | 0.42 | 4.2 s | 10.35% | 0.44% |
| 630 | 0.42 | 4.2 s | 10.42% | 0.47% |
| 630 | 0.39 | 4.2 s | 9.86% | 0.51% |
| 630 | 0.42 | 4.8 s | 10.41% | 0.44% |
| 630 | 0.39 | 4.8 s | 9.85% | 0.48% |

The default is 630 ms, 0.40 and 4.8 s. Part of the last value's gain comes from the workload, which caps
most pauses at 4.6 s. A measured round trip would let a fast network keep the last 10 or 20 ms of wait,
worth about 0.015 points of cut-offs, so it was not built.

## Real runs on the delay line

Other work landed between the first two rows. Cut-offs were 0.23-0.41%.

| Workload | Code | Seed | p90 ms | Worst window |
|---|---|---|---|---|
| Storm | Before | 111 | 795 | 847 |
| Storm | With `min_confidence` 0.42, hedges up to 0.9 | 111 | 756 | 778 |
| Storm | Hedges up to 0.9 | 112 | 756 | 768 |
| Storm | Final, but speculation up to 0.95 | 112 | 751 | 788 |
| Storm | Final | 119 | 737 | 798 |
| `peak` | Hedges up to 0.9 | 112 | 696 | 713 |

Both goals are at the edge. Two measurements were discarded: one delay process saturated and added
100 ms a hop, and a storm at 704 ms had bypassed the delay on Unix sockets.
