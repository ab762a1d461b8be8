# A language model could state an untrue outcome

**Found by** a model's review of the promises. "Your claim has been paid" was spoken although no tool had run.

**Cause.** The platform stated the outcome of consent itself, but passed on the model's other sentences unchecked.

**Fix.** A filter withholds a clause from its auxiliary verb to its end. If the clause says that something is paid or done, the matching tool must have succeeded, or a result must report it. A denial needs the
opposite. Otherwise the rest of the clause is replaced.

**Failed attempt.** The first filter took any listed verb for an outcome, and dropped the rest of the reply. An independent test of it, by a model, lost "call 999" after "You have done the right thing". The verb now needs
a fitting subject in a statement, and only its clause is replaced.

That filter then passed 10 of 12 untrue wordings in a further test, because the subject had to stand next to the verb. Now "has been" counts after any subject, a clause without a subject takes
that of its sentence, and a modal excuses only the verb that it governs. Dropping every statement after a withheld one lost safety advice in a third test, so only a reference is dropped.

A model's review then found that any "after" or "if" excused its whole sentence, that "and was paid" passed as a question, that advice after a dash or a line break was dropped, and that the token limit cost a
complete sentence its last word. A condition or a habit ("usually") now excuses only the present tense. A clause with money in the past tense needs a payment whatever its verb, unless it is about a valuation.
At first any "have" or "was" counted as that tense, which withheld "I have a settlement of 2400 pounds for you".

Asking a second completion to judge the first was rejected: it doubles the latency, and trusts the same model.

**Cost.** Such a clause starts later. A true statement can be withheld, such as one that repeats what the caller said.

**Open.** Word lists cannot cover all wording, other languages or amounts: `known_issue_outcome_in_unknown_wording_is_not_spoken`. The filter was tested with a mock model only.

**Tests.** `movement_of_money_in_any_verb_needs_a_payment`, `general_statement_is_spoken`, `safety_advice_after_any_separator_is_spoken`, `sentence_that_ends_at_the_token_limit_keeps_its_last_word`,
`outcome_that_no_result_supports_is_not_spoken` and `outcome_is_recognized_after_any_subject_and_across_clauses` in `kiln-language-model`.
