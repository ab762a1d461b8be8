# A former owner took a dialog's requests back

**Found by** an independent test of the SIP gateway, by a model. A session refresh waited at a gateway that was frozen for 2 s. Later keys got 500, and the BYE 481.

**Cause.** The gateway answered the `UPDATE` with its own `Contact` after the new owner's re-INVITE. Requests with an offer are safe, because they collide with that re-INVITE.

**Fix.** An `UPDATE` without an offer waits up to 1 s for a valid lease. A former owner answers 500 with `Retry-After`. If no controller answers, the 200 has no
`Contact`, which refreshes the session and leaves the target unchanged.

**Rejected.** Always omitting `Contact` without a lease: the test's carrier requires the header, as real ones may.

**Test.** `former_owner_does_not_refresh_the_target_with_its_answer_to_an_update`.
