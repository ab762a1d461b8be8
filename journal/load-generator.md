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

### Threads

One thread saturated at 4,000 calls on a small VM before the second pass. The default is 1,250 calls a thread for the first six threads and at most 2,500 after that, which is 16 threads at 40,000 calls. It is not lower because every thread sends its own batches to every controller. On carrier transports the kernel takes 70% of the generator's time (SIP), and 10,000 Twilio calls need 11 cores.

## Pipecat

The first default run used 0.69 cores a call. Limiting NumPy's BLAS to one thread brought it to 0.19, so the comparison does that. `docs/pipecat-comparison.md` has the results.
