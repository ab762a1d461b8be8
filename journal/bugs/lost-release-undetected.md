# The loss of a sequence's last entry went unnoticed

**Found by** a review of the documents, by a model. With that object deleted, calls and operators forgot a refusal or a payment, and `archive verify` reported nothing.

**Cause.** No object referred to the last entry.

**Fix.** Each entry is copied to `copies/` before its append is confirmed, and readers use the copy of a missing or damaged one. A first attempt only made `verify` look up the logged releases, which stopped no payment. That check remains for entries without a copy, and covers refusals too.

**Cost.** One more listing for each read or append, and one more write for each entry. A sequence of 0.2.0 gets its copies at its next append.

**Test.** `lost_refusal_or_release_still_forbids_a_release`, `refusal_stops_a_payout_after_the_loss_of_its_sequence_entry` and `loss_of_a_refusal_that_has_no_copy_is_detected`.
