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

Up to eight keys that a loss voids therefore no longer count towards the transfer. With the other changes of that time, dropped calls fell from 0.76% to 0.36% in one run of 2,000 calls, and the paid share stayed at 92.4-92.5%.

**Tried and removed.** Three weaker holds after the repeated question, with 3,000 calls on one seed, and a later version of the benchmark than above:

| Hold after the second key | Unpaid | `actions_uncommitted` |
|---|---|---|
| Whole, under the same limits (kept) | 6.8% | 0 |
| Without the second after the announcement | 5.5% | 143 |
| Tolerates losses under 400 ms | 2.9% | 0 |
| None | 2.4% | 444 |

None reaches 2%. The tolerant hold has no violation only because these callers withdraw in several words: it pays after a lost "no".
Clean parts of several holds cannot be added up, because an objection is said only once.

**Open.** Lost silence and a lost "no" are the same frames. So no rule can keep the hold and pay on a line that never has 3.2 s without such a loss. Release 0.2.0 left 4-6% unpaid because it paid after a lost "no".

**Tests.** `up_to_eight_approvals_that_the_line_voids_do_not_count_towards_the_transfer`, `loss_after_heard_terms_repeats_only_the_question`, `no_loss_hides_a_withdrawal_after_the_repeated_question`, and `known_issue_approval_is_paid_on_a_line_with_frequent_short_losses`.

**With the confirmations of the claims dialogue.** Paid shares in `measure_policy`, at 1,500 calls, without a violation:

| Workload | Before them, two seeds | With them, three seeds |
|---|---|---|
| `weak-lines` | 95.2-95.7% | 86.6-90.1% |
| `peak` | | 99.1-99.6% |
| `consent` | | 98.9-99.6% |

The hold's rules for loss did not change. In the 120 s of `weak-lines`, a third as many callers now reach an approval, and later. 43 of the 53 unpaid ones were still on the line when the run ended.
About half had talked over the repeated question, which now costs a confirmation of 10 s on the same lossy line.

**Over SIP.** Those figures are of native clients. Full-length runs of `kiln bench` at 120 calls, with seeds from 1 on a busy machine, paid these of their approvals:

| Build | Native, three seeds | SIP, three seeds |
|---|---|---|
| `e43f86a1`, two seeds | | 65 of 69 |
| `4e9e2e43` | 53 of 66 | 31 of 54 |
| `501df722` (one SIP seed on `8f2a2954`) | 47 of 52 | 31 of 50 |

Most unpaid approvals were parked when the run ended, 30 s after its last phase.

## Where approvals died over SIP

The traces of 1,200 simulated calls showed the causes, so no bisection was needed. A burst that voids a hold comes every 5 s, so what counts is the length of each hold,
and the number of attempts, because 10-30% of these callers talk over any reply with a new detail.

| Cause | Change | Why consent is as strong |
|---|---|---|
| Every attempt made the announcement again and waited for a report on it: 7 s, of which a quarter pass | After a whole announcement, the key gets only the acknowledgement | The hold still lasts 3 s from the key, and until 1 s after evidence that audio behind the announcement arrived |
| A report of 10 lost packets anywhere in its interval voided the terms, about every 12 s | Such a trunk is asked for the amount. A report after a clean one that covered the terms voids only the hold | The amount is the evidence that a trunk without reports gives. It shows nothing about the other words of the terms |
| A loss of the caller's audio during the terms repeated them, even if she was about to key the amount, up to a transfer | Not if the amount is asked for | That loss only suggests one in the other direction |
| A loss between the amount's keys voided it | The limit starts at the last key | She went on to complete the approval, as with a loss before the single key |
| A "#" over 500 ms after the digits was a turn of its own, which withdrew a repeated request | The turn waits 1.5 s for a "#" that was asked for, and a stray one is no answer | |

| SIP in virtual time, the same 100 seeds of 12 calls | Paid | Dropped calls |
|---|---|---|
| Before | 136 of 194 (70%) | 14 |
| With the first change, and the amount after a reported loss | 150 of 187 (80%) | 5 |
| With all | 195 of 229 (85%) | 4 |

Native clients paid 217 of 228 (95%) on those seeds. Real processes over SIP paid 58 of 96 before (600 calls) and 151 of 191 after (1,000 calls, another seed), in one run each on a busy machine.

**What stands in the way of 95%.** Two thirds of the 34 unpaid callers had talked over a request with free speech. That withdraws it, and the confirmation, the offer and
a new hold take about 35 s. Most of the rest lost five or more holds in a row. Not built, because each weakens a rule: no announcement after a keyed amount,
ignoring losses while the first hold waits for its report, and an offer without the confirmation after free speech.

## Most unpaid approvals are still in progress

In virtual time over SIP, with the simulator's benchmark scenario:

| Run | Paid |
|---|---|
| The workload's 120 s, 300 calls, nine seeds | 371 of 445 (83%) |
| The same with a last phase that makes it 600 s, 200 calls, three seeds | 539 of 554 (97%) |

So the line delays a payout more often than it prevents one. The first hold survived in 179 of 503 attempts (36%), because it also waits for a report or a second of assumed delay, and a hold after the key in 192 of 360 (53%).
In the short runs, the first offer comes after a minute or more, which leaves time for few attempts. `e43f86a1` had no confirmation before an offer, asked for no amount and waited for no evidence of playout.
Each of those was added against a wrong payout, so none was removed, and the goal of 95% in 120 s is missed.

The traces showed one needless repetition. A reported loss or a gateway's loss from before the request is logged after it, and made a voided hold repeat the terms. Its gain was not measured.
`reported_loss_before_the_request_does_not_repeat_approved_terms` tests the fix.
