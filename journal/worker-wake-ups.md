# The cost of simulated workers

## Problem

3,000 worker processes share one machine with everything else, and each message costs a timer wake-up,
a write, and a read in a controller. Sending every event of the profile as its own message would cost
far more than the simulated work. The profile's timing must not become easier.

## First pass: fewer messages

These are message counts that follow from the reference profile, for a 14-word reply. The CPU saved by
each change was not measured separately.

| Output | One message for each event | Kept | Effect on timing |
|---|---|---|---|
| `reasoning` words | 14 | 2: the first clause, then the rest with the plan | None on the first clause or the plan; the words between them arrive later |
| `tts` chunks | 50 | 10: groups of 1, 2, 4, 9 and 19 chunks | None on first audio or slot time; later chunks arrive later, never earlier |
| `asr` partials, per second of speech | 6.25 | About 3: only when the words change | None; a controller learns nothing from an unchanged partial |

Holding a chunk until playout needs it would save about one more message a request, but any scheduling
delay would then be a stutter. The limit was 65% of the audio before the chunk, which leaves at least
35 ms for the second chunk and more for each later one.

Slow spells are advanced on demand and fences expire on insertion, so an idle worker has no timer.
Load reports travel with responses instead of periodically.

## Second pass: cheaper wake-ups

At 20,000 calls the workers still took 5.45 cores. The goal was 6 at 40,000. At 2,000 calls they woke 8,300 times
a second, for 75 to 150 µs each. A wake-up needs at most three system calls and a few microseconds of work with
warm caches. But 63% of the samples were in user space, spread over the first instructions of many functions:
each of thousands of address spaces starts with cold TLB, caches and branch predictors.

Each row compares runs at 2,000 calls on four cores. Rows with one pair ran simultaneously, and are uncertain by
about 5%.

| Change | Workers' cores, before and after | Notes |
|---|---|---|
| No address randomization | 0.73, 0.66 | Only for simulated workers on loopback. A non-PIE executable would also weaken the gateway, and would not cover libc |
| `SCHED_BATCH` | 0.54, 0.48 | Controllers 0.48 to 0.43: a woken worker no longer preempts the sender |
| 2 ms of timer slack | 0.48, 0.455 | p90 675 and 674 ms |
| Unix sockets on loopback | 0.54, 0.52, 0.56; 0.54, 0.53, 0.51 | Controllers 0.50, 0.51, 0.52 to 0.48, 0.50, 0.46. I expected 15%; waking the peer costs more than TCP does |

The changes that remove wake-ups were built together, and are told apart by stage:

| Change | Stage | Wake-ups a second, before and after |
|---|---|---|
| A slot's release needs no wake-up unless a request waits | `reasoning` | 1,950, 1,720 |
| A mid-speech partial waits up to 100 ms for another wake-up | `asr` | 2,420, 1,950 |
| Chunks wait for 71% of the time to playout, including the request's slack | `tts`, with its slot releases | 2,530, 2,010 |

71% is the lowest share that sends a five-word clause in four messages instead of five. The second message is still
40 ms early.

Rejected:
- [One huge page for the heap](heap.md).
- Counting unsynthesized clauses in the next one's slack (efd2f60): 1,728 and 1,739 `tts` wake-ups against 1,725 and
  1,743.

[The whole-machine runs](one-machine-scale.md) cover pinning and link-time optimization. In them 3,000 workers take
5.4 to 5.6 cores.

Not tried: one system call a wake-up through io_uring.

The `tool` stage is unchanged, and is now a fifth of the workers' CPU in a short run.
