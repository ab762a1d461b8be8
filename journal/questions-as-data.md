# Questions and languages as data

## Problem

Two added questions took a fork of the dialogue, which paid wrongly in 23 conversations. Wording and numbers were English only.

## Questions

| Decision | Alternative | Why |
|---|---|---|
| A question is one more queued request, with its own phase. Its turn also runs as free speech | A state machine in the file | A file could then reach a consequence. Now it can only set a field or queue a transfer |
| The next question is computed from the answers and the current list | A stored queue or index | A correction must undo a branch, and an index names another question after a reload |
| The state names the open question by a digest of its field, prompt, type and choices | The field alone | A reworded prompt can invert "yes" |
| `ask` names only later questions | Cycle detection | Every path ends, and no question is unreachable |
| Answers are sent together, one turn after the last | One request for each | Retries may reorder requests, so a corrected field could keep its old value. That remains possible only for a correction during a transfer's announcement |
| Dates and amounts are read back without a question | A confirmation | It costs no turn, and a field moves no money |

With the two example questions added, 4,367 of the 4,371 shipped conversations kept their outcome, and none had a wrong claim, payout, cancellation or disclosure.
The four others expect a hang-up directly after the claim opens.

A probe of 110 model-written answers found that "we are fine" counted as yes, which is wrong for "Was anyone hurt?", that "Friday the 1st" ignored the day, and that "an hour ago"
was no date. Those are fixed. "Yes, we have to move out" is still a yes.

## Languages

A parser for each language's numbers would be code. A table that reads each word as English words reuses the English parsers for digits, amounts and dates, and Spanish needs about 100 entries.
It does not suit a language that puts units before tens in separate words. The load-time checks compare placeholders with the English file, and run sample answers through each rule for yes.

## A language model as the interpreter

The dialogue is synchronous, so a step runs once on a copy of the state to find the turns to interpret, and again with the labels. That keeps one dialogue for both interpreters.

| Design, on 40 model-labelled turns with SmolLM2-1.7B (Q8) | Served | Wrong claims or payouts |
|---|---|---|
| The grammar alone | 19 | 0 |
| The model's labels replace the grammar's, except for objections | 9 | 0 |
| The model only adds, and is skipped for turns in known words. The prompt has eight more details and says "listed loss" for "claim" (shipped) | 26 | 0 |

The first design took "a pipe burst in my kitchen" and most details for requests for the status. Both changes were made after that run and measured together, on the same set.

## Size

The goal for the dialogue, its language files and the default interpreter was 3,400 lines, from 4,265. They have about 4,600, of which about 330 connect the new features, and those have 1,800 more in their own files.
No reduction was attempted. Outages, several claims, verification, dictation repair and the migration of released states each have tests, so 900 fewer lines would need one of them to go.

## The blind test

A model that had not seen the code wrote 300 turns: none of the 150 risky ones had a wrong consequence, and 17 of the 150 harmless ones cost a question. It also found six wrong field values,
such as 1 February for "the thirty-first of February". In five, the parser had taken part of a longer phrase. A date or an amount now counts only if every other word of the turn is known padding.
A bare "no" that follows both a read-back and a yes-or-no question still answers the question. A closed confirmation of each value would remove that, for one more turn each.

Outside that set, it found a wrong payout: "mm mm" in the hold paid, because each word is a backchannel, so the consent grammar never saw the pair. That pair, a run of "oh" or "ah" and a lone "well" now stop the payout.
