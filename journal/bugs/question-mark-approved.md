# "Yes?" approved a payout

**Found by** a model that compared the documents with the code.

**Cause.** The grammar rejects an answer with a question mark, but the call removed punctuation from the recognizer's words first.

**Fix.** The utterance's record notes the mark, and the evidence restores it. An agent that asked for yes or no itself receives `is_question`.

**Cost.** A recognizer that writes the mark by mistake costs the caller one more request.

**Test.** `question_mark_of_the_recognizer_keeps_an_answer_from_approving`.
