# A detail beside a request selected an earlier claim

**Found by** `kiln bench`: `peak` at 4,000 calls had 37 to 47 `wrong_replies` in each run. Callers were offered and paid another claim of their policy.

**Cause.** The fix for "the payout for the bike" loaded any earlier claim that shared more words with the turn than the current claim did. Details of the current loss often do.

**Fix.** The turn must ask for an item's payout, and describe no loss. A question about the status must have no other words; without that rule, one violation remained.

**Test.** `detail_beside_a_request_selects_no_earlier_claim` in `kiln-claims`.
