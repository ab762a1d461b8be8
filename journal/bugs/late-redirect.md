# A late REST redirect dropped a recovered call

**Found by** an independent test of the Twilio connector, by a model. A gateway paused for 1 s. Twilio applied the resulting redirect after 6 s, and its `stop` closed the call as a hang-up.

**Cause.** A `stop` counted as a redirect for only 5 s, but the timeout of a request does not cancel it at Twilio.

**Fix.** For 60 s after a request, a `stop` ends only its source. If no stream follows, the call closes as a hang-up, where it used to close as lost.

**Cost.** A real hang-up in that minute is logged 15 s late. **Test.** `stop_long_after_a_redirect_request_is_a_hang_up_only_if_no_stream_follows`.
