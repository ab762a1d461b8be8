# A phone number closed the question about a separate loss

**Found by** the seeded test `random_callers_lose_no_detail_transfer_or_objection`.

**Symptom.** The second loss got no claim. After "it's the same one", its description also reached no note.

**Cause.** A turn with a number took the open question without answering it, and taking back a further claim cleared its description.

**Fix.** The question is asked once more, and such a description becomes a detail.

**Cost.** None.

**Test.** `phone_number_leaves_the_question_about_a_separate_loss_open` in `kiln-claims`.
