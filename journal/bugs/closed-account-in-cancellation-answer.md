# A closed account was forgotten after a cancellation

**Found by** the seeded test `random_callers_lose_no_detail_transfer_or_objection`.

**Symptom.** "My account is closed" confirmed a cancellation, and the same call then offered the payout.

**Cause.** The answer to the new question about a cancellation skipped the checks of other turns.

**Fix.** It now sends the note, blocks the payout and transfers.

**Cost.** None.

**Test.** `closed_account_in_the_answer_about_a_cancellation_transfers` in `kiln-claims`.
