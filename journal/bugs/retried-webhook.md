# A retried voice webhook split a call

**Found by** an independent test of the Twilio connector, by a model. A gateway froze as it answered, and Twilio retried elsewhere. The first attempt's failover then redirected the live call to itself, and digits were lost.

**Cause.** Each attempt opens a call with the same `CallSid`, and no node knows all calls.

**Failed attempt.** Never redirecting a call without frames stopped the split. It left a caller whose gateway froze just after a delivered answer
without a stream: the reproduction's control got none in 30 s.

**Fix.** The controller sends such a call to every gateway four times before it redirects, the last time 150 ms before. A gateway with a stream of that `CallSid` under another
call logs a state that cannot be redirected. The first attempt remains as an empty call that closes as lost.
At first the last check came 2 s before the redirect, and a second independent test split 12 of 12 calls that were retried after 2 to 4 s.
That still split a retry between the last check and Twilio's application of the redirect.
Now each gateway also remembers the reports, and a webhook with a reported `CallSid` continues that call. A retry that precedes
the report objects from its arrival on, not only once it has a stream. A new source restarts the 15 s timeout of a call without frames, because
Twilio's own timeout is 15 s too. Only a gateway that gets none of the four reports can still split a call.

**Cost.** A field in `Downlink`, and 3.7 s before such a redirect. A redirect that is applied after the retry leaves a gap.

**Tests.** `call_without_audio_is_redirected_only_after_every_gateway_has_checked_for_a_duplicate`, `gateway_objects_to_the_call_of_a_retried_webhook`,
`retry_that_follows_the_report_continues_the_first_call`, `retried_webhook_continues_a_call_that_was_about_to_time_out`.
