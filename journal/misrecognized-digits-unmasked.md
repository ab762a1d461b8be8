# "Won too ate" was not masked

**Found by** a review of the masking, by a model. A recognizer can write a digit as a word that sounds alike.

**Fix.** Near a payment keyword, three or more digits and homophones in a row are a number. After a secret's name, two recognized digits are enough.

**Cost.** Such a run is masked even if it is ordinary speech. A number with fewer stays audible: silencing whatever follows "account number" would hide "is wrong" from an approver. **Test.** `digits_that_are_recognized_as_other_words_are_masked` and `named_secret_with_a_misrecognized_digit_is_masked`.
