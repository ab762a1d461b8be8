# A former owner took a dialog's requests back

**Found by** an independent test of the SIP gateway, by a model. A session refresh waited at a gateway that was frozen for 2 s. Later keys got 500, and the BYE 481.

**Cause.** The gateway answered the `UPDATE` with its own `Contact` after the new owner's re-INVITE. Requests with an offer are safe, because they collide with that re-INVITE.

**Fix.** An `UPDATE` without an offer waits up to 1 s for a valid lease. A former owner answers 500 with `Retry-After`. If no controller answers, the 200 has no
`Contact`, which refreshes the session and leaves the target unchanged.

**Rejected.** Always omitting `Contact` without a lease: the test's carrier requires the header, as real ones may.

**Failed attempt.** The first fix waited in the dialog's task. A second independent test found that this delayed an `INFO` key past a hold, which paid.
Only the response waits now. That test also found the same fault for a transfer's final `NOTIFY`, which now gets 500 from a former owner.

**Test.** `update_that_waits_for_a_controller_delays_no_later_request`, `former_owner_does_not_refresh_the_target_with_its_answer_to_an_update`.
