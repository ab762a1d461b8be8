# A search showed card digits that had verified as a policy

**Found by** a review of the masking, by a model.

**Cause.** Listings were masked by their labels alone, and only the transcript shows what the caller called the number.

**Fix.** For every role but the administrator's, a search reads each listed call that has digits in a label, and applies that call's mask. Masking in the index would miss live calls, and executions find a caller's other calls by that label.

**Cost.** One read for each such call in a page.

**Test.** `search_masks_a_policy_label_that_the_caller_gave_as_a_card_number`.
