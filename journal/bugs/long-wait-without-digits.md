# A question in place of the requested digits waited 4.7 s

**Found by** the project's own list of limits.

**Cause.** A turn without the requested digits has its odds cut to a twentieth. With a moderate score or a slow caller, that gave the longest wait.

**Fix.** If the score and the last words both suggest a complete sentence, the wait is at most 2.4 s.

**Test.** `complete_sentence_instead_of_the_requested_digits_gets_no_long_wait`.
