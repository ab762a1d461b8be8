# "50000 pounds" was spoken as "500" at the token limit

**Found by** an independent test of the connectors, by a model.

**Cause.** Only tool calls were checked for truncation.

**Fix.** The partial word is dropped, and another request continues the reply.

**Test.** `text_that_the_token_limit_cuts_off_is_continued` in `kiln-language-model`.
