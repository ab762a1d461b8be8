# The agent started inside a number written as "4,821"

**Found by** an independent test of the clients, by a model, in 6 of 6 calls with a recognizer that groups numerals.

**Cause.** The turn policy counted only words of digits, although the agent's parser accepts commas.

**Fix.** It counts the digits between commas too. A turn that ends in "1,200" now waits as long as one that ends in "1200".

**Test.** `only_a_number_of_known_length_is_protected`.
