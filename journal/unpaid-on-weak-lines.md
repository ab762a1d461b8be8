# Approvals go unpaid on weak lines (reduced, open)

**Found by** `kiln bench`: `weak-lines` leaves more than 2% of approvals unpaid.

**Cause.** A loss of 60 ms in the hold could hide a withdrawal, so it voids the approval. With 4% burst loss, half of all holds have one. The whole request was then repeated, and a loss in its terms repeated it again.
Most callers of that workload first approve in its last 30 s, so the run ends in a repetition.

**Fix.** Terms that played without a loss and were approved stay heard. Only the question is repeated, and the new approval has a whole hold under the same limits.
Only the key answers it. The first version also took words, and an independent test by a model was paid on "okay" after a lost "no stop".

Unpaid approvals in `measure_policy`. No run had a violation.

| Workload | Whole request | Question only |
|---|---|---|
| `weak-lines`, 3,000 calls, three seeds | 29.4-30.9% | 14.9-18.5% |
| The same for 630 s, 1,500 calls, one seed | 11.8% | 6.1% |

In a long run, half of the unpaid callers were transferred after eight requests. An earlier attempt at the same change was removed after one run of 400 calls each, too few to show the difference.

**Rejected on paper.** A second key press could pay at once, or after a hold that tolerates short losses. Both pay a caller who says "no" just after that press.
Clean parts of several holds cannot be added up, because an objection is said only once.

**Open.** Lost silence and a lost "no" are the same frames. So no rule can keep the hold and pay on a line that never has 3.2 s without such a loss. Release 0.2.0 left 4-6% unpaid because it paid after a lost "no".

**Tests.** `loss_after_heard_terms_repeats_only_the_question`, `no_loss_hides_a_withdrawal_after_the_repeated_question`, and `known_issue_approval_is_paid_on_a_line_with_frequent_short_losses`.
