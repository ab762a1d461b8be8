# "Won too ate" was not masked

**Found by** a review of the masking, by a model. A recognizer can write a digit as a word that sounds alike.

**Fix.** Near a payment keyword, three or more digits and homophones in a row are a number.

**Cost.** Such a run is masked even if it is ordinary speech. Other misrecognitions stay readable. **Test.** `digits_that_are_recognized_as_other_words_are_masked`.
