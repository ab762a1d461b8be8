# A blackholed Twilio stream stayed mute

**Found by** an independent test of the Twilio connector, by a model. One stream's connection passed nothing. The gateway ended it after 10 s, Twilio never saw that, and the call closed as lost.

**Cause.** The controller used the REST API only for an owner that was silent, dead or asked to move. It assumed that Twilio follows the redirect of any other stream.

**Fix.** `EndSource.has_timed_out` says that Twilio answered neither a probe nor the close, and the controller then redirects if no stream follows in 1.5 s.
Redirecting after every end was rejected on paper: after a long outage it would take the caller from the person whom the apology had dialled.
The field is not logged, so a takeover within those 1.5 s still loses the call.

**Cost.** An optional field. **Test.** `call_is_redirected_if_no_stream_follows_one_that_timed_out`.
