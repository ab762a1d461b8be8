# "Won too ate" was not masked

**Found by** a review of the masking, by a model. A recognizer can write a digit as a word that sounds alike.

**Fix.** Near a payment keyword, three or more digits and homophones in a row are a number. After a secret's name, two recognized digits are enough.

With fewer, no word list helps. So an utterance that names a secret, and the words that follow or answer it, are treated like speech without a transcript: silent, except where an approver must review them. Their text stays readable, so "my account number is wrong" is not hidden.

**Cost.** Ordinary speech in those positions is masked or silent. A number that has neither a name nor recognized digits stays audible. **Test.** `named_secret_whose_digits_are_all_misrecognized_is_silenced`, `digits_that_are_recognized_as_other_words_are_masked` and `named_secret_with_a_misrecognized_digit_is_masked`.
