# Python's has_heard matched part of a number

**Found by** an independent review of the extension interfaces, by a model.

**Symptom.** `has_heard("400 pounds")` was true after "2,400 pounds".

**Cause.** It split words at all punctuation.

**Fix.** It ignores punctuation only around a word, as Rust does. An empty phrase is never heard.

**Cost.** A phrase must spell a word's inner punctuation as the reply does.

**Test.** `test_has_heard_matches_only_whole_words`.
