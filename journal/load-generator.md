# The load generator

## Problem

40,000 callers send 2 million frames a second, and must react only to the audio that they hear. The same callers must run in the simulator, and a late generator must never flatter a figure.

## Design

One sans-IO `Generator` per thread, behind a `Transport` trait. A caller runs behind the clock by each frame's line delay, so a frame needs one timer and no uplink queue. No alternative was built.

The definitions are tested against a mock platform with a silence timer, where each figure is known in advance. With a 600 ms timer, the stock callers' cut-offs are within 4 points of the Monte Carlo estimate of 21%, and early starts within 2.5 points of 8.1%.

## Mistakes that end-to-end runs exposed

| Symptom | Cause | Change |
|---|---|---|
| 2 of 1,113 calls dropped without a fault | Her drawn response delay exceeded the agent's 5 s silence prompt, and each prompt restarted it | She answers that prompt within 1 s |
| Barge-in to silence was 0 ms | Her frame's time is its end, and the agent's is its start | Measure from the start of hers to the end of the agent's, which adds 40 ms |
| 31% stutter outside fault windows | A turn ended before a fault, and its reply was hit | The wait and the reply are assigned to periods separately: 0% |
| Twilio leg outage p90 of 5,050 ms | The close event of an abandoned socket ended its replacement | Read the current socket instead of trusting the event: 878 ms |
| 359 of about 400 expected payouts were decided, and 96.8% of approvals paid | Requests were drawn up to 25 s before the end of the run, too late to finish | 40 s: 387 decided, 99.5% paid. The seed and the reply lengths changed too, so the gain is not this change's alone. A shorter margin would lower the paid share |

## CPU

I guessed under 1 µs a frame and measured about 4 µs, including the client library. The profile is spread over the functions that first touch a call's state, which suggests cache misses. All runs were on a shared, busy 32-core machine, and many were invalid for lateness.

| Change | Cores of the caller threads | Decision |
|---|---|---|
| Huge pages for malloc, 20,000 ingest calls | 3.95 without, 4.38 with; one pair | No gain |
| Prefetch sessions in batches of 8, 20,000 ingest calls | 3.26, 4.14, 4.45 before; 2.69, 3.70, 3.48 after, alternating | Kept: 10-22% less |
| Sleep to the next tick instead of waking for each packet, 5,000 SIP calls | 3.45, 2.00 before; 3.57, 2.30 after (with prefetching) | No gain visible; reverted before it was committed |

### Second pass: the goal was half, and the result is 29% less

Separate runs on the busy machine differed by more than most changes gain. So a temporary build chose a random variant every 25 ms within one run, and logged the thread's CPU time per caller frame. Each interval was divided by the median of the 17 intervals around it. The figures are medians of 89 to 219 intervals from one `peak` run with 3,000 calls on one thread, built without LTO, at a load average of 70 on 32 cores. That run was invalid for lateness (p99 61.5 ms). Differences of about 1% are noise.

| Change | CPU per frame, against the same build without this change | Decision |
|---|---|---|
| Prefetch the heap buffers that a send uses (digests, delivery times, queues, current word) | -14% | Kept |
| Prefetch the client's call and retention slot before a send | -10% | Kept |
| For an event, prefetch its own fields and buffers instead of the 1,792-byte session | -8% | Kept |
| Prefetch the client's calls for 16 acknowledgements at a time | -4% | Kept |
| Drop acknowledged frames with `drain`, because `pop_front` copied each one | -3% | Kept; LTO may remove that copy anyway |
| Hot session fields adjacent (`repr(C)`), and only those prefetched | -1% | Reverted |
| Restart the client's event ring at its first slot when it is empty | -1% | Reverted |
| Prefetch the client's call when an agent frame is queued | -1% | Reverted |
| Batches of 16 or 48 calls instead of 8 | +1%, +2% | Reverted |
| Sort each tick's calls by key | +1% | Reverted |
| Sleep to the next tick instead of waking for each packet | +3% | Reverted; it also delays receive timestamps |

The totals below compare variants within a run. The first two runs used 100 ms intervals and preceded the `drain` change. All used batches of 16, and the third includes the three reverted 1% changes.

| Calls on the thread | Median µs per frame before | After |
|---|---|---|
| 6,000 (saturated) | 3.18 | 2.75 (-14%) |
| 4,000 | 4.02 | 3.01 (-25%) |
| 3,000 | 5.06 | 3.51 (-31%, or -29% normalized) |

In the 6,000-call run no prefetch gained over 2% when it was the only change. In the 4,000-call run, collapsing the heap into huge pages (`MADV_COLLAPSE`) for alternate 3 s periods gained 3-14%, depending on the variant. It was not kept, because it needs another allocator or a scan of the process's mappings.

The remaining profile is flat: about a quarter is in the prefetch passes, 17% is in the kernel, and no function exceeds 6%. Scripted audio and the checker threads are too small to be worth changing. A further gain needs fewer cache lines per frame, such as 4-byte times instead of 16-byte `Duration`s.

### Third pass: fewer cache lines for each frame

The goal was 2.3 µs a frame for the generator, the client library and the check together. By my count a frame touched about 75 cache lines, and now touches about 20. At 40,000 calls on one machine, the whole process took 3.87 and 4.33 cores in two runs, which is 1.9 and 2.3 µs a frame (the second held 38,353 calls), and was at most 9 ms late at p99. That includes the gain of the [new heap](heap.md).

In three simultaneous pairs of `peak` runs at 3,000 calls, each on its own four cores with default threads, the old code took 4.71, 4.50 and 4.61 µs a frame and the new code 2.57, 2.29 and 2.37. Lateness at p99 was 7.5-8.3 ms before and 3.9-13.3 ms after.

The machine was shared and noisy, so variants ran at the same time: as shards of one cluster, or in a temporary single-threaded harness with 15,000 calls, virtual time and mock controllers. Each row is one run, and the first two were on an overloaded cluster.

| Change | µs a frame in the caller threads | Decision |
|---|---|---|
| Send frames from a prediction, and let the conversation catch up once a word | 2.87 before; 2.47 and 2.63 after | Kept |
| That, with retention in shared blocks, 16-byte queued events, one clock reading for 16 events, and per-frame samples rounded up to 0.1 ms | 3.47 before, 2.79 after. These four were not measured apart | Kept |
| No maps between keys and handles, and no hoisted loads of cold fields | 1.55 before, 0.98 after, in the harness. The builds' inlining settings differed too | Kept |
| Prefetch the retention slot, the batch's end and the conversation before a new agent word | 1.47 and 1.43 before; 0.91 and 1.42 after, in the harness | Kept, but the gain is unproven |
| Sleep to a 1 ms tick instead of waking for each downlink (`21151d6`) | 2.00 before, 2.12 after; 1.50 and 1.55 in separate runs, with no gain in the controllers | Reverted, for the third time |
| Read whole packs instead of each part | The check's threads: 0.40-0.55 before, 0.28-0.31 after, in separate runs and with the new heap | Kept |

- **Prediction.** A caller's next frames are known until her word ends, or until the earliest time at which she could react. The same conversation code still runs for every frame, only later and in a batch, and debug builds assert each prediction. With due times rounded alike, 60 simulation seeds gave identical traces before and after.
- **The dense layout first gained far less than I expected.** `perf annotate` showed why: the compiler had hoisted loads of two cold fields above the branches that guard them, and a 16-byte lookup for each event missed the cache by itself. Those three loads were about a quarter of the time.
- **Not built.** A running digest cannot name a bad frame or align a carrier leg, and per-frame digests are cheap once they are appended in batches. Storing calls in order of their due time, and preferring a few controllers for each client, were not needed for the goal.

### Threads

The default is 2,500 calls a thread for the first six threads and at most 5,000 after that, which is 8 threads at 40,000 calls. Fewer is better for the controllers, because every thread sends its own batches to each of them. With 7,000 calls on one thread and 8 cores 72% busy, lateness was 23 ms at p99, which is over the limit.

Part of the tail is heap growth. On these virtual machines a huge-page fault takes 0.07 ms if the host backs the page, and 8-11 ms if not. A thread with 4,000 calls had one or more stalls of that length each second, and never purging the heap did not reduce them.

On carrier transports the kernel takes 70% of the generator's time (SIP), and 10,000 Twilio calls need 11 cores.

## Pipecat

The first default run used 0.69 cores a call. Limiting NumPy's BLAS to one thread brought it to 0.19, so the comparison does that. `docs/pipecat-comparison.md` has the results.

## Continuous RTP

Continuous RTP doubled the packets that the SIP carrier receives. It now reads each socket with one `recvmmsg`
and converts no timestamp for silence. That gained next to nothing at 300 calls on one thread of a busy machine,
in a debug build: 0.220, 0.223 and 0.221 cores before, and 0.227, 0.211 and 0.220 after. All six runs were invalid
for lateness. A profile shows why: receiving takes 9% of the process and `sendto` 48%, because on loopback the
sender pays for the delivery. A batch should matter only once a thread is behind, which I did not measure.
