# The epoch and the call's state machine

## Problem

A reply is prepared on a guess, and 38% of attempts are cancelled at peak (52% in the storm). Their
results keep arriving afterwards, in any order, and the owner can change at any instant. None of that
may reach the caller or the claims system.

## Decisions

These were made by reasoning and then tested; the rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What names an attempt? | `(term, attempt)`. The log grants the term; the attempt rises in memory and is logged afterwards | A logged counter puts a sync (29 ms at p50) before each of 330 cancellations a second per 4,000 calls. A bare counter repeats after a takeover |
| When is speculative output valid? | When its whole `StepInput` equals the final one | Comparing transcripts misses an action result or a withdrawn hold that arrived in between |
| What keeps effects behind the commit? | Types. Reply audio needs a `DurableStep`, and a tool request is a `CommittedAction` | A flag that each path must remember to test |
| How are inputs handled? | An input updates state; one pass then compares state with what should be happening. Each failed test of a time or frame count registers the next wake-up | A handler for each pair of state and event, with timers to cancel. "Late final during a backchannel during a hold" would be its own case |
| How does a new owner get the state? | It applies the same records through the same function as a live call | A snapshot is a second format that can disagree with the log |
| How much audio does it need? | Only utterances without a logged final transcript | Everything since the last commit includes the agent's whole reply: an estimated 1 GB when 13,000 calls move |
| When does sound cancel? | An uncommitted attempt at the first loud frame. A committed reply only pauses until there is a word | Cancelling replies on energy repeats synthesis after each cough |

## What the tests found

The sweeps and 2,500 seeds of random speech and faults broke no promise on their first run. Most real
faults were inputs that the tests lacked, and another caller model found them:

| Fault | Found by | Fix |
|---|---|---|
| Ending the utterance at a change of gateway split a word into two `<unk>` | Gateway faults in the benchmark | The utterance continues across legs |
| A gap restarted a 4.2 s wait, and the caller hung up | The same | The later of the two waits applies |
| An RTP stall inside a word was taken for suppressed silence | SIP with a stalled generator | Missing packets directly after sound are a stall |
| "right" over a reply was dropped as a backchannel, but began her sentence | Benchmark runs of 4,600 calls or more | Only non-lexical sounds are backchannels |
| A pause after a number's first digit was not protected | The independent check; the benchmark's groups have two digits or more | Any trailing digit waits |
| "Yes" and an immediate hang-up was never committed | Unpaid approvals in the benchmark | The answer to a yes/no question is committed after the hang-up |
| A new owner of a call that had hung up ignored unrecognized audio, so it could release a hold over her "wait" | Reading the code for the previous fix | It replays that audio; a crash sweep covers it |
| The hold ignored a backchannel that was committed with the approval, so it ended under 3 s after her last sound | A later run of the random seeds | It starts at the last committed word |

## Cost per frame

`cargo run --release -p kiln-call --example measure_frame_cost`, 10,000 calls on one core of a busy
32-core machine, without the controller's prefetching:

| State | ns per frame |
|---|---|
| Silence | 15-38 |
| The caller speaks | 180-310 |
| The agent speaks | 290-600 |

Playout rides on caller frames, so it needs no timer in steady state. Audio goes to `asr` in runs of
48 frames, and 8 only where a partial can change a decision. I guessed that the pointer to the clip
queue was the cost of playout and stored the clips inline: 325-590 ns against 360-600 in three
alternating runs, so it was not kept. What remains is probably the cache miss on the audio itself.
