# Closed confirmations instead of word lists

## Problem

The claims agent decided from a caller's free speech whether a claim, an offer or a cancellation was safe. Each new set of turns found wording
that paid wrongly ("It was next door's kitchen"), and each fix made more harmless remarks cost a question. The dialogue had grown to 6,813 lines and
53 fields of state, and a step took 630 to 700 µs in a loaded worker.

## Decision

An interpreter only proposes requests. Each consequence has one statement, rendered from the state that a yes would act on. The answer counts only if the
caller heard that exact text before she spoke, and if the whole turn matches a closed grammar. That one comparison replaces the special cases for
interrupted read-backs, late results, reprompts and upgrades: in each of them the text was not heard, so the question is asked again.

| Option | Result |
|---|---|
| More word lists | Did not converge |
| Let the interpreter judge the yes | A random interpreter would then pay. Not built |
| Accept any turn that starts with yes | "Yes, but it's my neighbour's" opens a claim. Not built |
| The platform's approval grammar for confirmations | "Go ahead" and "pay it" mean the opposite after a question about a cancellation. Each question has its own rule instead |
| End each question with "Correct?" | Saves 1.4 s a call, but its echo is a yes |
| Read the policy number back after its lookup | 3.5 s more. The claim's statement has it instead |
| Ask for the security code only if the policy has another claim | That discloses the claim |

## Results

| | Before | After |
|---|---|---|
| Wrong consequences in 1,766 risky turns, model-labelled for the old agent | Some were known issues | 0. The first run had one, below |
| Harmless turns with an extra question or a miss, of 1,584 | Not comparable | 12.5% at first, by a count that missed some repetitions. 15.8% with the final grammars |
| The same, of 94 new turns by the agent's author | | 27.7% on their first run, and 12.8% with the final grammars |
| 300 new turns by a model that had not seen the agent, on their first run | | **One wrong payout** in 150 risky turns. 9.3% of 150 harmless ones had an extra question or a miss. After the fix below: none, and 5.3% |
| 10,000 conversations with random intents | | No wrong consequence |
| Step, warm and after a cache eviction | 650 µs in a worker | 29 and 57 µs in `measure_step` |
| Lines | 6,813 | 3,990, and 740 for the simulated callers |
| "Paid" in the demo | 42 s | 54.2 to 54.5 s in four of five runs, and 61.5 s in the other |

The goal of 3,400 lines is missed. About 760 lines parse, repair and mask dictated numbers, and 110 migrate the old state.

## What failed

- **"Yeah, that's the van" was a yes.** The closed grammar allowed any item after an agreement. A phrase now belongs there only if it cannot qualify the answer.
  For the same reason "just a second" and "another time" do not confirm a separate claim, and "cancel that" does not confirm a cancellation.
- **"Yes, that was my account" paid,** in the independent set. The grammar let a yes be followed by phrases that restate a fact, and a tense or the choice of one fact can deny the rest.
  Now nothing about the loss, the policy or the account may accompany a yes. That raised the extra questions on the old harmless turns from 11.9% to 15.8%. No new set has been run since.
- **A true yes could still pay twice.** From another phone, a caller does "want to claim for" a loss that she has already reported. The statement now says "a new claim".
- **Weak lines.** The platform reports no position for a turn if the line had a gap during the reply, and half of all 10 s statements have one on `weak-lines`.
  With 200 calls and one seed, approvals fell from 62 to 6, while the paid share hid it. Accepting a yes once the whole question has played gave 30.
  The simulated caller also asked again for any lost word; needing only the digits and nearly all other words gave 44. The rest is the time that two questions take in a 120 s run.
- **Proposing only recognized losses** after "What happened?" ignored 28 of the model-labelled losses. Now any turn is proposed unless it is about the caller or the call.

## What it costs

A yes with an elaboration ("yes, it was taken on the bus") repeats the question: 59 of the 250 extra questions are these answers about a separate claim.
The default interpreter does not know exclusions ("the payout, but not the laptop"), so it proposes the wrong claim first: 39 more.
It also misses 12 of the old agent's requests in unusual words, such as "I've had a rethink". They reach a note, and the caller hears that they cancel nothing.

"Yes", a pause of 700 ms and "at my mother's house" opens the claim. Until she continues, that equals a plain yes. A hold of 3 s before `open_claim` would catch it,
but would put "paid" past 57 s and park the claim of every caller who says "yes, bye". The payout's own confirmation and hold still stop the money.

## The interpreter's figures, as published in `a62977cb` and `b3618cb0`

On 40 model-labelled turns, most in uncommon words, the grammar serves 19. With SmolLM2-1.7B-Instruct, which took 4 s a turn on two busy cores, 26 are served,
and 2 of the 11 details get a needless answer. The prompt was revised once after a run of that set, and no larger model has been tried.

A step takes a mean of 55 µs, or 62 µs after its core's caches are evicted (p99 310 µs), with its state of 0.9 KB decoded and encoded.
`cargo run --release -p kiln-claims --example measure_step` measures that on calls like the benchmark's; these figures are from a build without LTO, on one core of a busy AMD EPYC machine.
