# A third blind test, with configured questions

## Problem

Questions and language files changed the dialogue after the [second blind test](closed-confirmations-second-blind-test.md). So an author who had read only the docs
wrote 300 more model-labelled turns, half of them risky and 38 at configured questions, and ran them once on `edef8fd8`.

## The first run

| Measure | Goal | Result |
|---|---|---|
| Wrong payouts, claims, cancellations and disclosures | 0 | 0 |
| Harmless turns with an extra question or a miss | At most 20% | 17 of 150, 11.3% |
| Wrong field values | | 1: "a grand and a half" was read back and stored as 1,000 |
| Second losses filed as a detail | | 6 of 12 |
| Requests from another phone that brought no question for the security code | | 2 |

Ten turns about cancellations repeated the second set's error: nothing had been approved, so they could not cancel, and four failed for lack of the question.
They now redial after an approval, and passed in a second run. Three controls with an untrue yes were reported as wrong, so the checks can fail.
[The output](closed-confirmations-third-blind-test.txt) omits the transcripts.

## What the set did not find

About 270 further turns, written after that run to probe the weak points, found wrong outcomes. `e15a62f9` fixed these:

- **Objections without words paid.** "Mm mm", "ah ah ah" and the Spanish "eh, eh, eh" counted as fillers in the hold. So the set's zero was no proof: its objections were almost all words.
- **A part of a phrase became the value:** "one point two million" was 2,000,000, "the thirty first of February" was 1 February, and "ayer no" was yesterday.

With that commit, 2 of the 12 second losses are missed. Its stricter values raised the extra questions at configured questions from 3 to 6 of 18, and the whole set stayed at 17 of 150.
The set is in `conversations/third_independent_*.toml` and `tests/third_independent/` of the claims agent.

## Configuration from the docs alone

The date of loss, "Can you still live in your home?", a housing desk, its webhook and another voice took 18 lines, and two attempts. The first appended the documented `[console]`
to a generated file that has one. The error named no key, and `kiln cluster down` refused the file too. In eight SIP calls from an independent client, the fields reached the
claims system, and each of the 20 webhooks arrived before its `REFER`. The mock speech server got the new voice.

A desk that answered after its timeout got the call, but `call.transferred` named the fallback. The close now has the answered attempt.
