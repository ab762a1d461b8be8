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

One thread saturated at 4,000 calls on a small VM, so the default is now 1,500 calls a thread for the first six threads. On carrier transports the kernel takes 70% of the generator's time (SIP), and 10,000 Twilio calls need 11 cores.

## Pipecat

The first default run used 0.69 cores a call. Limiting NumPy's BLAS to one thread brought it to 0.19, so the comparison does that. `docs/pipecat-comparison.md` has the results.
