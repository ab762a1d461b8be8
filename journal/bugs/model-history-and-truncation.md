# A language-model agent lost its turn, ran a truncated tool call and ignored a refusal's words

**Found by** an independent test of the connectors, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two large results made the model forget the question | The history's limit kept only the last group | It keeps the whole current turn | `large_results_do_not_evict_the_current_turn` |
| A tool call that `max_tokens` cut off ran with `{}`, and an aborted sentence was committed | Any `finish_reason` was a success | The call is invalid, and the aborted step fails | `truncated_tool_call_does_not_run`, `aborted_completion_fails_the_step` |
| "No I can smell gas" got "Is there anything else?" | An outcome's step never asked the model | It does if it has words, but cannot request consent again | `model_answers_the_words_of_a_refusal_but_cannot_ask_again` |

**Cost.** One more completion after each refusal.
