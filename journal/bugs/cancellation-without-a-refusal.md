# Payouts were cancelled that nobody had refused

**Found by** an independent test of payouts, by a model. The fixes for refusals on a redial and for unseen wording caused it.

**Symptom.** A misheard number cancelled another holder's parked payout. So did "I want to complain, I still haven't been paid" and
"did you cancel the payment" on a redial. "No, don't cancel it" cancelled a paused payout, and "yes thanks bye" parked it.

**Cause.** Those fixes treated a cancellation as always safe. Any handover or leading "no" caused one, even before the read-back.

**Fix.** Cancelling an earlier call's payout needs an accepted number and a stated reason not to pay. A "no" cancels only if the whole turn
refuses. The read-back and the question about the payout are separate. The same change adds a payee who is a tradesperson to the doubts about the account.

A second test found that "yes thanks bye" to the read-back dropped the waiting refusal, and that a mere mention of the amount made a complaint a dispute. Both are fixed.

**Cost.** A refusal before the read-back is stored only after one more "yes". If the caller hangs up first, there is a note, and the operator's review.

**Tests.** `other_business_leaves_an_earlier_approval_alone`, `unexplained_words_pause_a_delayed_payout_until_a_plain_answer`.
