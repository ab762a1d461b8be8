# A new gateway repeated a ringing transfer

**Found by** an independent test of the SIP gateway, by a model. The gateway was killed while the target rang, and its
successor sent a second `REFER`.

**Cause.** The logged dialog state did not include the transfer.

**Fix.** The state records an accepted `REFER` until it fails, and a new owner waits for its `NOTIFY`. The field
defaults to false in older states.

**Failed attempt.** The new owner first waited for the ringing timeout. An independent test of the fix, by a model, found callers in
silence for 3 minutes when the last `NOTIFY` had gone to the former owner. It now waits 32 s for a `NOTIFY`.

**Cost.** A target that rings for over 32 s after a move, without a `NOTIFY`, is reported as failed. A
gateway that dies before the acceptance is logged still causes a second `REFER`.

**Test.** `adopter_waits_for_the_outcome_of_an_accepted_transfer`, `adopter_fails_a_transfer_without_a_notify`.
