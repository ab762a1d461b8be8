# The load of `tts`

## Problem

`tts` was 76% busy at the rated load, so the survivors of a zone's loss needed 115% of their slots, and 58% of the turns in the fault stuttered. The aim was 60%.

All figures are from `measure_turns`: 1,000 calls on the whole fleet in virtual time. On `peak` it gave the p90 (643 ms), the requests and the answer time of real clusters.

## The least that the words need

A word takes 106 ms of a slot, and a request 87 ms more for its first audio.

| Slot ms for each turn of `peak` | Before, 15.9 words a reply | Now, 14.2 words |
|---|---|---|
| Audio that is not discarded | About 1,640 | 1,466 |
| One request for each step with words | 109 | 109 |
| **The limit** | **1,750, or 65% busy** | **1,575, or 61%** |
| Further requests | About 110 | 55 |
| Audio that a barge-in, an early start or a missed guess discards | About 95 | 109 |
| Hedges, requests that end before their first audio, stalls and slow spells | About 80 | 64 |
| Measured | 2,034, or 76% | 1,803, or 70% |

So 60% is below the limit for replies of 14 words. Shorter replies gain only half of their share, because turns then follow each other sooner.

## Options

| Change, with replies of 15.9 words | Effect on `peak` | Kept |
|---|---|---|
| One request of up to 40 words if the reply is complete in time, and a result waits 100 ms for its plan | 2.74 to 2.15 requests a turn, 75.7 to 73.8% busy, p50 488 to 493 ms | Yes |
| In a wait of 620 ms, the first words wait for the plan until 380 ms | Part of the above, and about 0.25 points more late turns | No: until 290 ms |
| Shorter clauses, so that a barge-in discards less | Halving 28 words saves about 66 ms and costs 87 (counted) | No |
| More words for a running request | The simulated stage would gain an ability | No |

## Where the wait goes in a shortage

With a zone lost, the calls still need 105% of the slots. Each turn must then wait about half a second longer, and scheduling only decides where.
One seed a row, with about 2,800 turns in the fault. The first five rows have the earlier wording, spoken 15% faster.

| Rule in a full pool | p90 ms | Stutter |
|---|---|---|
| Before: five words at once, and the rest waits | 825 | 61% |
| A reply that is complete in time is one request, and results wait 2 s longer | 852 | 35% |
| Every reply waits for its plan | 994 | 10% |
| The same, but five words from a utilization of 1.15; of 1.08 | 969; 940 | 12%; 21% |
| From 1.15, and results wait 3.5 s longer | 916 | 10% |
| **From 1.1, results wait 3 s longer, and deferred clauses raise the utilization to 1.04 instead of 1.14** | **905** | **9%** |
| From 1.1 and up to 1.14, without waiting for plans | 844 | 28% |

Results are a seventh of the work, and their callers have just heard "one moment", so they take most of the wait. The price is a later answer on tool turns.

On three fresh seeds with replies of 14.7 words, the chosen rule gave a p90 of 891 ms in the fault and 3.7% of stutter.

No gain came from requesting later clauses 0.8 s sooner, from guesses at any load, or from stopping hedges at 85%. Workers already abort guesses and hedges for a committed request.
