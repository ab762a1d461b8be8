# Halving the cost of a call

## Problem
Controllers, log replicas and workers took 11.5 µs for each call's 20 ms at `e43f86a1`. The goal is half of that.

## Result
**It is missed: the three take 20% less** (medians of 2.56 and 2.03 cores for 4,730 calls, three alternating runs; [the table](../docs/performance.md#cost)).
Controllers gained 10%, replicas 24% and workers 27%. The dialogue changed in between, so the runs also differ in their work: more and shorter turns, more
agent audio and far fewer payouts. The gains that were measured by themselves are in [huge pages](huge-text.md), [the log](log-cost.md) and [model requests](model-requests.md).

## A controller's frame
A call graph of `400f7ac2` at 2,500 calls on four cores of a busy machine. It was not taken again after the new playout.

| µs for each caller frame | Part |
|---|---|
| 0.62 | Writes to sockets, mostly waking workers |
| 0.35 | Reads, polls and sleeps |
| 0.42 | The frame loop, mostly waiting for prefetched state |
| 0.53 | Appending, voice detection, playout and audio for `asr` |
| 0.60 | Passes through the call's state |
| 0.16 | Transcripts, of which pitch was 0.11 |
| 0.37 | The scheduler and its messages |
| 0.27 | The log's answers and acknowledgements |
| 0.62 | Everything else; no function has over 0.04 |

No part is a sixth, so no one change halves it. A simulated worker's wake-up took 57 µs, nearly all of it cache and TLB misses, so only fewer messages help there.

## Considered
- **Holding back quiet frames** while the agent speaks, and handling them in runs of four. By the table that saves about 0.2 µs, and it delays the acknowledgements that renew the lease. Not built.
- **Wider sums** in the filter bank: 64-83 ns a frame with 8 or 16 lanes, against 55 with four lanes and separate passes, which is kept.

## What stands in the way
On separate machines the cost is [per message, not per frame](full-size.md#what-stands-in-the-way), and is twice as high. Larger batches there are worth more than anything in this table.

One machine still does not carry 40,000 native calls. The generator was late in all three runs while half of the cores were idle, and
the host kept the virtual machine waiting for 15-71 core-seconds a run. A fourth run, of `c4d738e1` with 16 generator threads, points at the disk: it was 95% busy
with 600 MB/s of journals, frames were acknowledged after 2.2 s at the median, and 21,369 calls were dropped.

Eight cores admit 6,690 SIP calls, not 10,000. Gateways then take 10.3 µs a frame and the other three roles 9.7, where 10,000 calls allow 13.6 in all.

## Commands under load
With 2,500 live calls of up to 100 s, one run each: `cluster status` took 0.06 s, searches 0.06-0.15 s, `calls show` 0.09 s, an export 0.13 s, a refused erasure 0.44 s,
and the console's API at most 0.03 s. Long calls and a large archive were not timed.
