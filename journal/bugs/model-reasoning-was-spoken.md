# A model's reasoning was spoken

**Found by** an independent test of the agents, by a model.

**Symptom.** The caller heard the text between `<think>` and `</think>`.

**Cause.** Some servers send it in `content`.

**Fix.** Such a block at the start of a completion is dropped.

**Test.** `reasoning_before_the_reply_is_not_spoken` in `kiln-language-model`.
