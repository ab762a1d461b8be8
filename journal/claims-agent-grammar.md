# Everyday speech in the claims agent

## Problem

The first agent matched key phrases anywhere in a turn, and took any other turn after "What happened?"
as the loss. "Hang on a second" became a claim, "a crane operator" a transfer, and "I said goodbye to my
son" a hang-up. It also said "I have made a note" and sent nothing.

## Options

| Option | Result |
|---|---|
| Confirm every description with a question | Safe, but adds a turn to every call. Kept only for doubtful descriptions |
| A classifier model | Not built. A step runs about 10,000 times a second at full load, and the tests must need only Rust |
| Split turns into clauses, then classify each | Not built. Transcripts have no punctuation |
| Regular expressions | Not built. The `regex` crate has no lookbehind, which negation needs |
| A phrase grammar with lookaround | Chosen. It shares the matcher of the consent grammar |

A loss is a phrase of damage whose left context is not a negation, a supposition, a question or someone
else's misfortune, and whose right context is not figurative. A request that ends the call needs its
frame ("can I", "I want to", an imperative), so a mention or a quotation does not match.

## Scores

All labels are model-labelled. Each row is the first run of a set, before any fix.

| Set | Passed | Wrong payouts | Wrong claims | Plain ones accepted |
|---|---|---|---|---|
| 510, written without reading the grammar | 494 | 0 | 0 | 157 of 166 (94.6%) |
| 232, then written against the grammar's weak points | 179 | 10 | 14 | 69 of 82 |
| 204 more of that kind, with rarer wording | 172 | 4 | 4 | 44 of 60 |
| 344, written after those fixes from a list of categories, without reading the agent or the other sets (`everyday.toml`) | 337 | 0 | 0 | 149 of 152 (98.0%) |

In the last set, all 76 plain approvals paid. The agent asked again about three plain losses ("an inch deep
in water", "thieves stripped the lead", "pushed water in"), did not hand over one dispute and two changes
of bank, and missed "completely unrelated" as an answer. One model wrote the grammar and every set, so real
callers will score lower.

The second set showed that precision, not recall, was the weak side. Its wrong claims were questions
("is a burst pipe covered"), other people's losses, idioms and remarks about the phone in the caller's
hand. Its wrong payouts were approved by a clear "yes", after a dispute or a remark about the account
that the agent had not handed over. The fixes were by kind: the scope of a question, a list of modifiers
instead of any word, and weak evidence ("not working") only for things other than a phone.

Two labels of the first set were changed. Key 1 approves only when it was invited. "Nineteen thirty seven
seven five" has two readings: guessing the one that gives ten digits would also complete a number that the
caller has only paused in, so the agent reads back what it has.

## What failed

- "The ceiling came down this morning" was taken for a figure of speech like "ruined my morning". Crossing
  246 losses with 40 openings and endings found more such cases, all of a context that reached too far.
- "No one was hurt" was read as the correction "no, one" of the policy number's last digit. A correction
  now needs a turn of only digits and their usual surroundings.
- "The fire brigade came" matched the request for a fire brigade, whose verb was optional.

## Notes cost requests

Most further turns are details. Sending each as a note tripled the requests of `peak` at 4,000 calls, from
10,461 to 32,660, and raised the mean number in flight from 86 to the limit of 400, so admission refused
calls. Now the first detail and each requested note are sent at once, and the rest in batches and at the
call's end. A dropped line loses an unsent batch, so the agent says only that such a detail is in the
recording. Notes run in the background on at most half of a worker's permits, so that no lookup queues
behind them.
