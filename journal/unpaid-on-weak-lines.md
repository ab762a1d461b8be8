# Approvals go unpaid on weak lines (open)

**Found by** `kiln bench`: `weak-lines` leaves more than 2% of approvals unpaid.

**Cause.** A loss of 60 ms in the hold could hide a withdrawal, so it repeats the request. With 4% burst loss most holds have one. In the examples of one run, every unpaid caller was still in such a repetition
near the run's end. In virtual time, 989 of 1,000 callers who stayed on such a line were paid, after 16 s at p50 and 35 s at p90.

**Tried.** After a short loss, only the key was requested again, with a new hold. That paid 987 of 1,000, after 14 and 26 s. In one run each of `weak-lines` at 400 calls, 14% were unpaid instead of 18%. That did not justify a
second way to approve, so it was removed. A higher tolerance for loss would pay after a lost "no".

`peak` at 400 calls and half its duration left 1 of 86 unpaid, in one run.

**Test.** `known_issue_approval_is_paid_on_a_line_with_frequent_short_losses` in `kiln-call`.
