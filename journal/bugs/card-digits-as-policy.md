# Card digits that verified as a policy stayed readable

**Found by** a review of the masking, by a model.

**Cause.** The numbers of a `policy` label were exempt everywhere.

**Fix.** They are not exempt if a secret's name introduces them, or if they are part of a card's number near a payment keyword.

**Cost.** A caller's "account number" for her policy is masked in her call. The label stays in the [search index](search-showed-card-digits.md), because executions find her other calls by it.

**Test.** `card_digits_that_verify_as_a_policy_are_masked` and `number_in_the_policy_label_is_masked_only_if_the_caller_named_it_as_a_secret`.
