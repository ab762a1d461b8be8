# An early "okay" skipped the sentences before an offer

**Found by** an independent check of call histories, by a model. The caller spoke over "Your claim is already open. You reported ...", heard only the amount, and approved the wrong claim.

**Cause.** An early answer repeats the request from templates, which lack the agent's own words.

**Fix.** The repetition starts at the first sentence of the reply that did not play in full.

**Test.** `repeated_request_starts_with_the_unheard_sentences_of_the_reply`.
