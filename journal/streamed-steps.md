# Streamed steps

## Problem

A reply played only once its plan was durable, and the plan comes with the last word. With a model of
30 words a second, p90 was 890 ms.

## Options

Only the last was built.

| Option | Cost |
|---|---|
| Separate records for the turn, the clauses and the plan | Every reader of the log must join them, and also read whole steps |
| Finish an interrupted step's plan before the next turn | The next reply waits for a model that writes words nobody hears |
| A `step_started` record that an ordinary `step_committed` always follows | The input is logged twice, but only if the plan is late |

An interrupted step is closed with a plan that changes nothing, and the next turn reuses the mechanism
for a caller who had only paused. The step is abandoned when that turn commits, not at the
interruption: the final transcript may retract the interruption, and the turn would never get a plan.

With the new turn policy, p90 on that profile was 754 ms at 4,000 calls. Hedging toward the latency goal
instead of the end of the wait, with small changes to the policy, gave 693 ms. Streaming was not
measured by itself.

## Answers on tool turns

The result of a lookup plays after its acknowledgement, so the acknowledgement's length is the answer
time. Cutting it short when the result arrives would need the platform to know where a sentence may
break. The claims agent says two words instead of five: p50 fell from 2,396 to 1,376 ms.
