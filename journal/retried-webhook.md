# A retried voice webhook split a call

**Found by** an independent test of the Twilio connector, by a model. A gateway froze as it answered, and Twilio retried elsewhere. The first attempt's failover then redirected the live call to itself, and digits were lost.

**Cause.** Each attempt opens a call with the same `CallSid`, and no node knows all calls.

**Failed attempt.** Never redirecting a call without frames stopped the split. It left a caller whose gateway froze just after a delivered answer
without a stream: the reproduction's control got none in 30 s.

**Fix.** The controller sends such a call to every gateway three times before it redirects. A gateway with a stream of that `CallSid` under another
call logs a state that cannot be redirected. The first attempt remains as an empty call that closes as lost.
A retry whose stream starts in the 2 s after the last check can still be redirected, and loses those seconds.

**Cost.** A field in `Downlink`, and 3.5 s before such a redirect.
**Tests.** `call_without_audio_is_redirected_only_after_every_gateway_has_checked_for_a_duplicate`, `gateway_objects_to_the_call_of_a_retried_webhook`.
