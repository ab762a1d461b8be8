# An old refusal voided an approval in an archive outage

## Found

An independent test of payouts, by a model. "Not yet" on one call, then an approval on a redial while the
archive was down: parked, as refused.

## Cause

A call learns which entries precede the answer by storing its request first. In an outage it cannot, and then
counted every refusal. A slow append with any noise on the line had the same effect.

## Fix

The request is now stored before the release even if the hold is over. The reply has each refusal's age
relative to that entry, from the archive's modification times. A refusal is ignored if it is the call's own,
or 2 s older than the time since the offer on the owner's monotonic clock.

Timestamps in entries were rejected, because no promise depends on synchronized clocks, and old entries have
none. Reading the length at the claim's lookup only helps in an outage that starts during the call.

## Cost and what is open

One more listing for a request that follows a refusal. The archive's clock must not step forward between a
concurrent call's refusal and the request's entry.

A new owner at first had no bound on the time since the offer. It now uses the client's monotonic clock, which
every record has. A value from a backlog would understate the time, so it takes one that reports its own audio as played.

A takeover after the hang-up, or with a change of gateway, leaves only wall clocks. A wrong one would skip a refusal, so the approval is still
parked: `known_issue_old_refusal_does_not_void_an_approval_after_a_takeover_in_an_outage`.
An operator can execute it after reviewing the refusing call, if that ended before the approving one began.

## Tests

`refusal_that_is_older_than_the_request_does_not_void_an_approval_in_an_outage`,
`unordered_refusal_needs_a_review_if_its_call_ended_before_the_approving_one`,
`new_owner_orders_a_refusal_and_the_request_by_the_client_clock`,
`earlier_refusal_of_the_same_call_does_not_void_an_approval_in_an_outage`,
`reply_to_a_request_has_the_ages_of_the_earlier_refusals`.
