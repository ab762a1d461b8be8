# The controller's cost per frame

## Problem
40,000 calls are 2 million caller frames a second. The goal for all controllers was 6 cores, or 3 µs a
frame, including playout and the worker and log traffic. The first profile, at 10,000 calls on three
controllers, showed 2.75 cores: 5.5 µs a frame.

## Roofline
Counts are per caller frame under `peak`. The unit costs are estimates from profiles on virtualized EPYC cores.

| Item | Count | Unit cost | µs a frame |
|---|---|---|---|
| Sends to workers; each wakes a sleeping process | 0.03 | 20 µs | 0.6 |
| Receives from workers | 0.04 | 5 µs | 0.2 |
| Batched ingest and log sockets, about 1 KB a frame | | 0.3 ns a byte | 0.3 |
| Cache lines of call state, log buffer and audio | 18 | 15 ns if overlapped | 0.3 |
| Turn logic, records and scheduling | 0.015 requests | 20 µs | 0.3 |
| Total | | | 1.7 |

Batching cannot remove the first two rows. A controller has hundreds of worker connections with a few
messages a second each, and most of those messages are on a reply's critical path.

## Design
- One thread and one event loop per process. Each pass writes once to each connection that has output.
- No timer per call. Playout rides on the arrival of caller frames, and deadlines are in one dense array.
- `asr` gets only utterances, in runs of up to 48 frames, and `tts` sends later chunks in growing batches.

## Changes
Separate runs on one VM differed by up to 15%, more than most changes. So one controller with 3,000 calls
switched variants every 137 ms and summed its CPU time for each. The table has the mean and range of six
5.5 s windows, in cores, on two VMs.

| Variant | VM 1 | VM 2 |
|---|---|---|
| Poll every 1.5 ms | 0.68 (0.64-0.72) | 0.71 (0.70-0.73) |
| Prefetching | 0.62 (0.60-0.63) | 0.63 (0.61-0.65) |
| Poll every 3 ms | 0.64 (0.61-0.66) | 0.68 (0.66-0.71) |
| Both (the default) | 0.56 (0.54-0.59) | 0.60 (0.59-0.62) |

- **Prefetching.** A call is touched once every 20 ms, and 3,000 calls exceed the 1 MiB level 2 cache, so
  18% of samples were in `memmove` to cold buffers and 10% in the frame loop. Prefetching blocks of 16 calls
  gained 11%. A four-stage pipeline was expected to gain more, and gained the same.
- **Poll interval.** Input accumulates while the loop sleeps, which saves wake-ups and merges writes. Each
  hop through the controller waits for half the interval on average.
- **mimalloc: rejected.** The allocator was 7-8% of samples. Three pairs of runs at 3,300 calls gave 1.18
  against 1.22 cores, 1.00 against 0.93 and 1.02 against 1.08, and each worker grew by 7 MiB.
- **Huge pages for the heap: rejected.** One pair gave 0.95 against 0.93 cores. Both of these were tried at
  only 1,100 calls a process, with the noisier method.

## Worker wake-ups
At 20,000 calls the simulated workers used more CPU than the controllers: 5.6 cores against 4.3. Their
profile is flat, because each wake-up starts with cold caches, so only fewer wake-ups help. `asr` had 43% of
them. Three simultaneous 48 s runs at 1,000 calls, with p90 of 677-678 ms in each:

| Variant | `asr` wake-ups | `asr` CPU s | Controller CPU s |
|---|---|---|---|
| Streams spread, audio sent at once | 68,700 | 5.5 | 15.5 |
| Mid-utterance audio waits up to 100 ms | 62,000 | 5.1 | 15.4 |
| The same, with streams packed onto few workers (the default) | 51,900 | 4.2 | 15.2 |

Packing costs more replays when a busy worker fails: about 48 streams instead of 12.

## Second round: from 5.9 to 3.3 µs
At 2,000 calls a controller, sends were 28% of the profile (0.05 a frame at 33 µs, 40% of it the interrupt
that wakes the receiver's core), the frame loop 12%, the allocator 10% and `memmove` 9%.

To compare builds, each of one cluster's three controllers ran a different one for the same 10 s. With
equal builds they differ by +3.7%, 0 and -2.2%, which is corrected for. Most rows have two such runs, and
the error is about 2%, so the small gains are uncertain.

| Change | Controller CPU | Note |
|---|---|---|
| Huge pages for the heap | -12% | One run. The earlier rejection used the noisier method |
| `asr` packed onto the workers of the controller's zone, no `asr` message at a pause's first frame, downlinks every 8 ms | -5% | 16% fewer sends. Measured only together |
| Every pool prefers the controller's zone; requests of one pass share a write; promotions wait | -1.5% | 6% fewer sends; p90 678 ms with and without |
| Per-frame call state in three cache lines, and the whole call prefetched before an event | -1.5% | One run |
| Unix sockets, `SCHED_BATCH` workers and fewer worker messages | -25% | Separate runs |
| Prefetching the log writer's state by address | -1% | A slab lookup had 4% of the samples, but the stall mostly moved to the next miss |
| A last-in, first-out block cache in front of mimalloc | -3% | |
| Prefetching in blocks of 24 calls: rejected (`17e4ae7`) | +1% | It was expected to overlap more TLB misses |
| Polling every 5 ms: rejected | -3% | One run. It adds 1 ms to each hop |

A dense array of per-frame state was not built. The frame loop's samples are mostly on the prefetches of
audio and log buffers, one page for each call, and such an array would not remove those. What remains is
flat: system calls 36% (15 points of it wake-ups), the frame loop 12%, `memmove` 7%.
