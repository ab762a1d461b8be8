# After a restore, a refused payout was paid

**Found by** an independent test of the operator's tools, by a model. 6 and 7 of 12 callers who refused on a redial in the outage were paid.

**Cause.** A journal kept the sequence's length at its request, which the restore had lost. The refusal took a lower index, and passed for older than the offer.

**Fix.** That length counts only while the request is in the sequence, and a lost request is not stored again.

**Cost.** A refusal from before such an offer parks it.

**Test.** `refusal_forbids_the_release_of_a_request_that_a_restore_has_lost` and `refusal_that_takes_the_index_of_a_lost_request_stops_the_payout`.
