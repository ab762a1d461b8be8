# The reason for a refusal was lost if the caller went on

## Found

An independent test of payouts, by a model. "No I have closed that account", a 400 ms pause and more words: no
note, no transfer, and a later yes paid.

## Cause

The words went only to a step that reported the `REFUSED` result alone. Only the first refusing turn was kept,
and `DELAYED` and `DUPLICATE` had none.

## Fix

The log yields every turn that templates answered from the refusal on. The agent's next step receives them
once, as `transcript` or, in a turn, as `refusal_transcript`. Prepending them to the turn was rejected: a
transcript must equal the committed words.

## Tests

`agent_receives_the_words_of_a_refusal_once`.
