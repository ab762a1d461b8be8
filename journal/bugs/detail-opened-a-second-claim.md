# A detail opened a second claim

**Found by** an independent test of the claims agent, by a model.

**Symptom.** "The fridge is ruined and it was a new one" opened another claim, and one loss was paid twice.

**Cause.** Words such as "a new one" or "separately", anywhere in a turn, opened a claim without a question. "Forget it" did not take back an announced claim.

**Fix.** Only an explicit form, such as "I have another claim", needs no question. Any other match, or a description that repeats a claim's item and cause, gets "Is this a separate loss?". An announcement can be taken back.

**Cost.** "It's a new one" now costs a question.

**Test.** `only_an_explicit_statement_opens_a_second_claim` in `kiln-claims`.
