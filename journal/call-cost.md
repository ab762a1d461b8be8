# Halving the cost of a call

## Problem
Controllers, log replicas and workers took 11.5 µs for each call's 20 ms at `e43f86a1`. The goal is half of that.

## The first round
**It is missed: the three take 20% less** (medians of 2.56 and 2.03 cores for 4,730 calls, three alternating runs).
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

## The second round
**The goal is still missed: the three take 27% less** ([medians of 2.74 and 2.00 cores](../docs/performance.md#cost); the pairs gave 36%, 26% and 19%).
The machine became faster during those runs, which the old build showed and the new one did not. The new runs have 13% more turns.

| Change | Its own gain |
|---|---|
| [A block cache, and a huge page for each worker](heap.md#second-round) | 12% of the workers, about 4% of the controllers |
| [Two log groups for each writer](log-mesh.md) | Nothing with one group. With six, 17% of the controllers and 13% of the replicas |
| Prefetching what a frame reads. An `Option`'s tag and a `SmallVec`'s length lay outside the prefetched bytes | Those loads had 6% of a controller's samples. Not measured afterwards |
| Maintenance every 500 ms, summaries in batches, a pack's blocks prefetched | Half as many packs. Their CPU time was not measured apart |
| Probing change streams instead of listing them | The listings had grown to 24-31 ms/s for three replicas within 20 minutes. Not measured afterwards |

| Rejected | Why |
|---|---|
| Runs of eight frames | 3% of the log and 2% of the controllers, as much as the unchanged workers differed. Acknowledgements took 39 ms longer |
| Later `tts` chunks that wait for another wake-up | By count it saves 0.6 of a turn's 11. The last chunk cannot wait, because it frees the slot for the controller |
| Workers that report their load unasked | About 1% by count, and a probe also tests the other direction |
| A faster pitch | 4% of a controller in a build without link-time optimization, and under 0.5% in the shipped one. Profile the shipped build |

### The limit, counted again
A miss to memory takes 200 ns on these machines. A C program that only sleeps in `epoll_wait` and sends 3 kB takes 32 µs a wake-up, in 120 processes. At 5,000 calls:

| Cost | Measured, cores | Limit | Count |
|---|---|---|---|
| Workers' wake-ups | 0.58 | 0.40 | 12,600 a second at 32 µs: 27 for each turn |
| The dialogue and its tool requests | 0.18 | 0.05, estimated | |
| Controllers' system calls | About 0.20 | 0.15 | 7,000 sends at 14 µs, most of it the wake-up, and as many reads at 8 µs |
| Controllers' own work | About 0.57 | 0.20 | The roofline's 0.8 µs a frame |
| The log | 0.44 | 0.25 | The earlier 1.0 µs a frame |
| Total | 2.0 | 1.05 | |

So the cost is within twice this limit, and the goal of 1.37 cores is 1.3 times it. The earlier limit of 0.88 put a worker's wake-up at 24 µs. What remains is flat:
outside the kernel, no function has a tenth of a role's samples. Fewer wake-ups need fewer requests, or fewer processes than the profile's fleet.

### 40,000 calls on one machine
Eighteen writers with direct I/O and `fdatasync`, for 2 or 3 s each:

| Load | Result |
|---|---|
| Syncs of 4 KiB | 2,100 a second, all that were asked for, at 0.8 ms |
| Overwriting, as fast as possible | 3.4 GB/s, and 3.9 without syncs |
| 1.15 GB/s into new blocks | 0.69 GB/s, with syncs of up to 1.2 s |

So syncs are no limit, and neither is amplification: the journals hold 1.2 times three copies of the audio. Bytes are, and most of all new blocks. A slow sync also deferred
the uploads to an archive in memory, so the journals then grew into more new blocks. That is fixed.

It was not enough. Other machines gave these runs, of which the first two were shortly before `72295ad`:

| Calls | CPU stolen | Disk busy | Acknowledgements at p50, ms | Result |
|---|---|---|---|---|
| 40,000 | 7% | 86% | 288 | Invalid: 19,897 dropped, 14 `words_lost` |
| 40,000, with parts every 2 s | 13% | 77% | 82 | Invalid: 25,937 dropped |
| 40,000 | 10% | 92% | 387 | Invalid: 14,682 dropped, 94 `words_lost` |
| 35,000 | 18% | 89% | 260 | Invalid: 19,961 dropped, 7 `words_lost` |
| 30,000 | 0% | 64% | 55 | Valid, at up to 1.0 GB/s |
| 25,000 | 0.2% | 58% | 54 | Valid |

Every failure had a noisy host and every success a quiet one, so the disk and the stolen time are not told apart, and 40,000 calls on a quiet host are untested.
In the failures, the journals grew from 6 GB to 10-24 GB. With the most growth, the disk wrote only 0.5-0.7 GB/s at 100% busy, and calls were ended by the thousand.
The benchmark's own deletion of audio [can cause such `words_lost`](bugs/words-lost-at-full-size.md). Storing fewer than three copies of the caller's audio is the only large saving of bytes left.
