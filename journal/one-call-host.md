# One host for text conversations and call tests

**Problem.** `kiln-call`'s tests hosted the real `Call`. `kiln-text` imitated its steps, holds and consent in 400 lines, so each rule was written twice, and `kiln eval` judged the imitation.

| Option | Verdict |
|---|---|
| Keep the imitation, and compare it with the call in a test | Every rule is still written twice |
| Run text on the simulated models | Their latencies and errors are random, and every agent's crate would depend on them |
| **Move the tests' host to `kiln-call-host`, generic over its stages** | Chosen. Text has its own stages: a square wave for the caller, silence for the agent, and the real agent and tools between frames |

A method of `Conversation` returns when the last reply is committed and before it plays, because the next line may be `[after 3]`.

**Wrong guess.** Three frames for each word seemed enough. The call dates a heard word 2 to 3 frames back, so an immediate answer to "What happened?" overlapped it and continued the previous turn.
Words now have five frames, and the caller waits two.

**Result.** All 4,649 shipped conversations keep their expected outcomes. The transcripts show where the imitation was wrong:

| Case | The imitation | The call |
|---|---|---|
| A refusal of the offer | The outcome at once | "One moment, please." first |
| "Wait" in the hold, then a hang-up | Nothing | The payout is parked, and the claims system notified |
| An uninvited key at the offer | The agent answered it | "To approve, press 1." |
| A gap after the reply | No word heard before the turn | All of them |

**Cost.** `kiln eval` takes 8.8 s for those conversations instead of 1.8 s, in one run each. The test of 10,000 random conversations takes 88 s on one thread, so it now uses all.
The stage retries a tool three times by itself, because the call's backoff is in virtual time.

`measure_policy` was the host's third user. It is in `c29eb465`; `measure_turns` has the real scheduler, but cannot stop the archive for a whole run.
