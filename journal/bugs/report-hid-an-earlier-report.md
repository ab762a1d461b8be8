# Two faults of consent on lossy trunks

**Found by** an independent test by a model, before any release had them.

| Fault | Cause | Fix |
|---|---|---|
| A "yes" approved terms that the carrier had reported as lost | After a stall, one batch of frames held two reports of a loss. Only the second was logged, and the first then passed for a clean report on the terms | The logged range starts before the first |
| A loss after "2400#" voided nothing if she pressed "#" again | Every key moved the start of the approval | Keys after the first "#" do not |

**Test.** `reported_loss_of_the_terms_counts_when_a_later_report_is_in_the_same_batch`, `repeated_hash_does_not_outweigh_a_loss_after_the_amount`.

A seeded test then judged random answers on a trunk with losses, stalls, moves and late or absent word times by what the caller heard: 1,530 payouts in 4,000 calls, none wrong.
It finds 5 wrong ones in 300 calls if reports are ignored, but does not find the first fault above.
