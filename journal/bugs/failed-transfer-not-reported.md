# A failed transfer was not reported

## Found

Independent tests of the Twilio connector and the SIP gateway, by models. After a busy target, or a drain, the
caller heard only "Sorry, I missed that".

## Cause

The prompt counted as said once it was queued, and the next stream's epoch discarded it. The goodbye and the
apology before a transfer had the same flaw, and a new owner forgot the ending that they announced.

## Fix

`DuePrompt` derives from the log whether these prompts have played in full, and the call queues them until
they have. A new owner continues an ending whose prompt has started. The legs around a transfer are no longer
logged as gaps. While the target rings, the call outlives its gateway for 45 s.

## Tests

`failed_transfer_is_announced_in_full_despite_a_takeover_or_a_turn`,
`legs_around_a_failed_transfer_are_no_gaps`,
`ending_that_a_prompt_announces_follows_all_of_it_despite_a_takeover`.
